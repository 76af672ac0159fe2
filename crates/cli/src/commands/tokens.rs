//! Adding, listing and revoking named tokens.

use std::{
    fs::{self, DirBuilder},
    os::unix::fs::DirBuilderExt,
    path::PathBuf,
};

use freewheel_protocol::Role;
use serde_json::json;

use crate::{
    connection::Connection,
    display::{self, Output},
    exit::{Context, Exit, Failure, Result},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a token, and print it. It cannot be shown again
    #[command(after_help = "\
Examples:
  freewheel token add ada --role submitter --out ada/
  freewheel token add prometheus --role reader > token

A reader sees everything. A submitter also loads and submits, and changes only their own work.
An operator may also change anybody's work, and look after the cluster.
The workers use stores for a named token only in the places under [users] in the cluster file.")]
    Add {
        /// Who it is for: up to 32 of a-z, 0-9, - and _. Work belongs to this name, whatever token it has
        name: String,
        /// reader, submitter or operator
        #[arg(long)]
        role: Role,
        /// Revoke the token that this name has
        #[arg(long)]
        replace: bool,
        /// Do not print it, but create a folder that its user can give as --credentials
        #[arg(long, value_name = "DIR")]
        out: Option<PathBuf>,
        #[command(flatten)]
        connection: Connection,
    },
    /// Show every token's name and role
    #[command(after_help = "Examples:\n  freewheel token list")]
    List(Connection),
    /// Have every worker refuse a token, within ten seconds. Its work stays, and goes on
    #[command(after_help = "Examples:\n  freewheel token revoke ada")]
    Revoke {
        /// As `freewheel token list` shows it
        name: String,
        #[command(flatten)]
        connection: Connection,
    },
}

impl Command {
    pub async fn run(self, output: Output) -> Result {
        match self {
            Self::Add { name, role, replace, out: None, connection } => {
                let token = connection.client()?.add_token(&name, role, replace).await?;
                output.result(&json!({ "name": name, "role": role, "token": token }), || format!("{token}\n"));
            }
            Self::Add { name, role, replace, out: Some(folder), connection } => {
                let (client, own, shown) = (connection.client()?, connection.address()?.credentials, folder.display());
                // First, so that no token is replaced by one that cannot be saved.
                (DirBuilder::new().mode(0o700).create(&folder))
                    .map_err(|why| Failure::bad_input(format!("cannot create {shown}: {why}")))?;
                let token =
                    client.add_token(&name, role, replace).await.inspect_err(|_| _ = fs::remove_dir(&folder))?;
                fs::write(folder.join("token"), token + "\n")
                    .and_then(|()| fs::copy(own.join("authority.pem"), folder.join("authority.pem")))
                    .trying_to(format_args!("write to {shown}, so run this again with --replace"))?;
                let text = || display::done(format!("Wrote the credentials of {name} to {shown}."));
                output.result(&json!({ "name": name, "role": role, "credentials": shown.to_string() }), text);
            }
            Self::List(connection) => {
                let tokens = connection.client()?.tokens().await?;
                output.result(&tokens, || display::tokens(&tokens));
            }
            Self::Revoke { name, connection } => {
                let token = connection.client()?.revoke_token(&name).await?;
                output.result(&token, || display::done(format!("Revoked the token of {name}.")));
            }
        }
        Ok(Exit::Done)
    }
}
