//! The routes that every worker serves. Any worker can answer for the whole cluster.

mod admission;
mod batches;
mod blocks;
mod changes;
mod checkup;
mod chores;
mod cluster;
mod commissions;
mod coupling;
mod doorman;
mod elsewhere;
mod exports;
mod flows;
mod follows;
mod gateway;
mod guard;
mod intake;
mod jobs;
mod last;
mod layered;
mod listener;
mod listing;
mod losses;
mod makings;
mod manifests;
mod metrics;
mod models;
mod observations;
mod page;
mod pasts;
mod pauses;
mod queries;
mod ranges;
mod reading;
mod recipes;
mod relay;
mod rescues;
mod rights;
mod roles;
mod sensitivity;
mod series;
mod shortfall;
mod simulations;
mod starts;
mod tokens;
mod uploads;
mod vectors;
mod waiting;
mod watch;

use std::sync::Arc;

use axum::{
    Router,
    extract::DefaultBodyLimit,
    http::{Method, StatusCode},
    middleware,
};
pub(crate) use chores::do_chores;
pub(crate) use gateway::Gateway;
pub use listener::Server;
use utoipa::openapi::{
    ContentBuilder, OpenApi, Ref, ResponseBuilder,
    security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme},
};
use utoipa_axum::router::OpenApiRouter;
pub use waiting::refuse_while_waiting;

use crate::{Client, json::Failure};

/// Room for the layout or the hashes of a model with the most blocks. Routes that take a block set their own limit.
const MAX_JSON_BYTES: usize = 8 << 20;

type Routes = OpenApiRouter<Arc<Gateway>>;
type Worker = axum::extract::State<Arc<Gateway>>;

#[derive(utoipa::OpenApi)]
#[openapi(
    info(
        title = "Freewheel",
        description = "Certified solutions of huge sparse linear systems. Every worker serves this API, and every \
                       request is safe to repeat. See docs/api.md."
    ),
    components(schemas(Failure))
)]
struct Description;

fn routes() -> Routes {
    // What these change goes by a name or a plan. A job goes by its number, or by a key that leaves a tombstone.
    let by_name = |routes: Routes| routes.route_layer(middleware::from_fn(pauses::give_up_old_changes));
    let parts = [
        cluster::routes(),
        metrics::routes(),
        by_name(tokens::routes()),
        by_name(models::routes()),
        follows::routes(),
        jobs::routes(),
        last::routes(),
        by_name(simulations::routes()),
        by_name(batches::routes()),
        series::routes(),
        pasts::routes(),
        vectors::routes(),
        blocks::routes(),
        uploads::routes(),
        makings::routes(),
        commissions::routes(),
        layered::routes(),
        sensitivity::routes(),
        shortfall::routes(),
        observations::routes(),
        exports::routes(),
        flows::routes(),
        coupling::routes(),
    ];
    parts.into_iter().fold(Routes::with_openapi(<Description as utoipa::OpenApi>::openapi()), Routes::merge)
}

/// Lets anybody in. Requests must carry a [`Client`] as an extension.
pub(crate) fn router(gateway: Arc<Gateway>) -> Router {
    Router::from(routes().with_state::<()>(gateway.clone()))
        .route_layer(middleware::from_fn_with_state(gateway, rights::as_its_user))
        .route_layer(middleware::from_fn(queries::refuse_unknown_names))
        .route_layer(middleware::from_fn(roles::require_role))
        .fallback(async || StatusCode::NOT_FOUND)
        .layer(DefaultBodyLimit::max(MAX_JSON_BYTES))
        .layer(middleware::from_fn(guard::contain_failures))
        .layer(middleware::map_response(guard::errors_in_json))
}

/// A client of a worker in this process, which stops when the client and its clones are dropped.
pub fn embedded(worker: freewheel_node::Handle) -> Client {
    let (endpoint, threads) = (worker.config().api.clone(), worker.threads());
    let gateway = Gateway::new(worker, None);
    let routes = router(gateway.clone());
    Client::in_process(endpoint, routes, threads, Box::new(move |client| Box::pin(do_chores(gateway.clone(), client))))
}

/// The description of the API, made from the routes themselves.
pub fn openapi() -> OpenApi {
    let mut description = routes().into_openapi();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", bearer);
    description.security = Some(vec![SecurityRequirement::new("token", [""; 0])]);

    let content = ContentBuilder::new().schema(Some(Ref::from_schema_name("Failure"))).build();
    let failure = ResponseBuilder::new().description("A refusal").content("application/json", content).build();
    for (path, item) in &mut description.paths.paths {
        let methods = [Method::GET, Method::PUT, Method::POST, Method::DELETE];
        for (method, operation) in methods.iter().zip([&mut item.get, &mut item.put, &mut item.post, &mut item.delete])
        {
            let Some(operation) = operation else { continue };
            let role = roles::least_role(method, path).map(|role| role.name());
            operation.security.get_or_insert_with(|| vec![SecurityRequirement::new("token", role)]);
            operation.responses.responses.insert("default".into(), failure.clone().into());
        }
    }
    description
}
