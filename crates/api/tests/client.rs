//! The client and the routes, on real workers in this process. Answers are judged from the system's own rows.

use std::time::Duration;

use freewheel_api::{
    Client, Cut, ErrorKind, Progress, Source, Vectors,
    json::{Job, JobRequest, JobState, News, Which},
};
use freewheel_iteration::Method;
use freewheel_model::{Gallery, System, Vector};
use serde_json::{Value, json};

const GRID: &str = "basin:side=24";
const GRAPH: &str = "mesh:side=16";

/// A worker of three threads that holds a gallery model in four blocks, sent as a user's own system would be.
async fn loaded(name: &str) -> (Client, System) {
    let system = name.parse::<Gallery>().unwrap().system(1).unwrap();
    let client = freewheel_api::embedded(freewheel_node::start_embedded(3).unwrap());
    let cut = Cut { blocks: Some(4), overlap: None };
    client.load("model", Source::System(system.clone()), cut, &Progress::default()).await.unwrap();
    (client, system)
}

fn submission() -> JobRequest {
    JobRequest { model: "model".into(), ..JobRequest::default() }
}

/// Never certified.
fn endless() -> JobRequest {
    JobRequest { rtol: Some(1e-30), method: Some(Method::GaussSeidel), audit: true, ..submission() }
}

async fn solve(client: &Client, vectors: &Vectors) -> Job {
    let job = client.run(submission(), vectors, false, |_| {}).await.unwrap();
    assert!(job.certified, "{job:?}");
    job
}

async fn all_values(client: &Client, job: u64, which: Which) -> Vec<f64> {
    let reader = client.reader(job, which).await.unwrap();
    reader.values(0..reader.layout().unknowns).await.unwrap()
}

fn relative_residual(system: &System, b: &[f64], x: &[f64]) -> f64 {
    let residual = |row: usize| b[row] - system.row(row as u64).map(|(at, entry)| entry * x[at as usize]).sum::<f64>();
    let squares: f64 = (0..b.len()).map(|row| residual(row).powi(2)).sum();
    (squares / b.iter().map(|b| b * b).sum::<f64>()).sqrt()
}

fn own_rhs(system: &System) -> Vec<f64> {
    system.rhs().window(0..system.unknowns())
}

#[tokio::test]
async fn any_range_of_a_result_is_that_part_of_the_certified_vector() {
    for name in [GRID, GRAPH] {
        let (client, system) = loaded(name).await;
        let job = solve(&client, &Vectors::default()).await;
        let x = all_values(&client, job.id, Which::default()).await;
        assert!(relative_residual(&system, &own_rhs(&system), &x) <= 1e-8);

        let (reader, n) = (client.reader(job.id, Which::default()).await.unwrap(), x.len());
        for range in [0..0, 0..1, 7..n / 2, n / 3..n, n - 1..n] {
            assert_eq!(reader.values(range.start as u64..range.end as u64).await.unwrap(), x[range]);
        }
        assert_eq!(reader.values(0..n as u64 + 1).await.unwrap_err().kind, ErrorKind::Invalid);
    }
}

#[tokio::test]
async fn uploaded_vectors_are_the_ones_that_the_job_uses() {
    for name in [GRID, GRAPH] {
        let (client, system) = loaded(name).await;
        let b: Vec<_> = (0..system.unknowns()).map(|row| (row as f64).sin()).collect();
        let (rhs, x0) = (Vector::from_values(b.clone()).ok(), Vector::from_values(vec![3.0; b.len()]).ok());
        let job = solve(&client, &Vectors { rhs, x0 }).await;
        assert!(relative_residual(&system, &b, &all_values(&client, job.id, Which::default()).await) <= 1e-8);

        let short = Vectors { rhs: Vector::from_values(b[1..].to_vec()).ok(), x0: None };
        assert_eq!(client.submit(submission(), &short).await.unwrap_err().kind, ErrorKind::Invalid);
    }
}

#[tokio::test]
async fn a_verification_finds_the_residual_of_the_stored_vector() {
    let (client, system) = loaded(GRAPH).await;
    let job = solve(&client, &Vectors::default()).await;
    let reader = client.reader(job.id, Which::default()).await.unwrap();
    let found = reader.verify(&Progress::default()).await.unwrap();
    let ours = relative_residual(&system, &own_rhs(&system), &all_values(&client, job.id, Which::default()).await);
    assert!(found.verified);
    assert!((found.residual.relative_residual - ours).abs() * found.residual.rhs_norm <= found.residual.rounding_bound);
}

#[tokio::test]
async fn a_map_is_every_so_many_cells_of_one_layer() {
    let (client, _) = loaded(GRID).await;
    let of_matrix = solve(&client, &Vectors::default()).await;
    let refusal = client.reader(of_matrix.id, Which::default()).await.unwrap().map(2, 5).await.unwrap_err();
    assert!(refusal.message.contains("this model is a matrix"), "{refusal}");

    let (source, cut) = (Source::Gallery(GRID.parse().unwrap()), Cut { blocks: Some(4), overlap: None });
    let model = client.load("grid", source, cut, &Progress::default()).await.unwrap().name;
    let job = client.run(JobRequest { model, ..submission() }, &Vectors::default(), false, |_| {}).await.unwrap();
    let x = all_values(&client, job.id, Which::default()).await;
    let map = client.reader(job.id, Which::default()).await.unwrap().map(2, 5).await.unwrap();
    let cell = |at: usize| (at / 5 * 5 * 24 + at % 5 * 5) * 8 + 2;
    assert_eq!((map.stride, map.rows, map.columns), (5, 5, 5));
    assert_eq!(map.values, (0..25).map(|at| Some(x[cell(at)])).collect::<Vec<_>>());
}

#[tokio::test]
async fn a_vector_that_is_not_certified_is_given_only_to_one_who_asks_for_it() {
    let (client, system) = loaded(GRID).await;
    let id = client.submit(endless(), &Vectors::default()).await.unwrap().id;
    while client.status(id).await.unwrap().audited.is_empty() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let job = client.cancel(id).await.unwrap();
    assert!(!job.certified);
    assert_eq!(client.reader(id, Which::default()).await.err().unwrap().kind, ErrorKind::Conflict);

    let report = job.report.unwrap();
    let which = Which { snapshot: Some(report.snapshot), ..Which::default() };
    assert!(!client.reader(id, which).await.unwrap().is_certified());
    let ours = relative_residual(&system, &own_rhs(&system), &all_values(&client, id, which).await);
    let residual = report.residual;
    assert!((residual.relative_residual - ours).abs() * residual.rhs_norm <= residual.rounding_bound);
}

#[tokio::test]
async fn a_watcher_hears_rising_versions_and_snapshots_and_then_the_end() {
    let (client, _) = loaded(GRID).await;
    let mut heard = Vec::new();
    let listen = |news: &News| {
        if let News::Job(job) = news {
            heard.push((job.version, job.report.map(|report| report.snapshot), job.state));
        }
    };
    let limited = JobRequest { time_limit_s: Some(1.0), ..endless() };
    let job = client.run(limited, &Vectors::default(), true, listen).await.unwrap();
    assert!(heard.len() > 1 && heard.is_sorted_by(|a, b| a.0 < b.0 && a.1 <= b.1 && !a.2.has_ended()), "{heard:?}");
    assert_eq!((heard[heard.len() - 1].0, job.state), (job.version, JobState::NotCertified));
}

#[tokio::test]
async fn a_key_names_one_job_even_when_its_vectors_are_sent_again() {
    let (client, system) = loaded(GRID).await;
    let keyed = JobRequest { key: Some("night".into()), ..submission() };
    let vectors = Vectors { rhs: Some(system.rhs().clone()), x0: None };
    let first = client.run(keyed.clone(), &vectors, false, |_| {}).await.unwrap();
    assert_eq!(client.submit(keyed, &vectors).await.unwrap().id, first.id);
    assert_eq!(client.jobs(Default::default()).await.unwrap().len(), 1);
}

#[tokio::test]
async fn a_key_is_refused_for_any_other_problem() {
    let client = freewheel_api::embedded(freewheel_node::start_embedded(3).unwrap());
    client.load("model", Source::Gallery(GRID.parse().unwrap()), Cut::default(), &Progress::default()).await.unwrap();
    let before = solve(&client, &Vectors::default()).await.id;
    let step = |duration| json!({"duration": duration, "storage": [{"capacity": 2}]});
    let inputs = [
        json!({}),
        json!({"night": 1}),
        json!({"night": 2}),
        json!({"edits": [{"row": 3, "add": -1}]}),
        json!({"edits": [{"row": 3, "add": -2}]}),
        json!({"edits": [{"row": 3, "add": -1}], "night": 1}),
        json!({"edits": [{"row": 3, "add_diagonal": 1}]}),
        json!({"edits": [{"row": 3, "add_diagonal": 2}]}),
        json!({"step": step(1), "from_job": before}),
        json!({"step": step(2), "from_job": before}),
    ];
    let submit = async |key: usize, mut request: Value| {
        (request["model"], request["key"]) = ("model".into(), key.to_string().into());
        client.submit(serde_json::from_value(request).unwrap(), &Vectors::default()).await.map(|job| job.id)
    };
    for (key, own) in inputs.iter().enumerate() {
        let job = submit(key, own.clone()).await.unwrap();
        for other in &inputs {
            let expected = if other == own { Ok(job) } else { Err(ErrorKind::Conflict) };
            assert_eq!(submit(key, other.clone()).await.map_err(|it| it.kind), expected, "{other} after {own}");
        }
    }
}

#[tokio::test]
async fn a_name_that_is_used_again_means_the_new_model() {
    let (client, _) = loaded(GRID).await;
    client.delete_job(solve(&client, &Vectors::default()).await.id).await.unwrap();
    client.delete_model("model").await.unwrap();
    assert_eq!(client.submit(submission(), &Vectors::default()).await.unwrap_err().kind, ErrorKind::NotFound);

    let other = Source::Gallery("basin:side=9".parse().unwrap());
    let model = client.load("model", other, Cut::default(), &Progress::default()).await.unwrap();
    assert_eq!(solve(&client, &Vectors::default()).await.model, model.id);
}
