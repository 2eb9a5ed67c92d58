//! Finding the runs that a rule names.

use chunkcast_client::{ChunkId, Client, Error, Run, RunSummary, Wait};

use crate::policy::Rule;

#[derive(Default)]
pub struct Found {
    /// Those that have chunks in the cluster.
    pub summaries: Vec<RunSummary>,
    /// A recovery has left these in doubt, so the log tells nothing of them.
    pub doubtful: Vec<Run>,
}

pub async fn runs_of(client: &Client, rule: &Rule) -> Result<Found, Error> {
    let (mut outer, mut found) = (vec![None], Found::default());
    for name in rule.names() {
        found = Found::default();
        for within in outer {
            if name == "*" {
                found.add_all(client, within).await?;
            } else if let Ok(run) = Run::new(&[prefix_of(&within), name].concat()) {
                found.add(client, run).await?;
            }
        }
        found.summaries.retain(|it| it.chunks > 0);
        let runs = found.summaries.iter().map(|it| &it.run).chain(&found.doubtful);
        outer = runs.cloned().map(Some).collect();
    }
    Ok(found)
}

fn prefix_of(within: &Option<Run>) -> &str {
    within.as_ref().map_or("", Run::prefix)
}

impl Found {
    async fn add(&mut self, client: &Client, run: Run) -> Result<(), Error> {
        match client.run_state(run.clone()).await {
            Err(Error::Waiting(Wait::Doubt)) => self.doubtful.push(run),
            state => self.summaries.push(state?.summary),
        }
        Ok(())
    }

    async fn add_all(&mut self, client: &Client, within: Option<Run>) -> Result<(), Error> {
        let mut after = None;
        loop {
            let page = match client.runs_as_logged(within.clone(), after).await {
                Err(Error::Retired) => return Ok(()),
                Err(Error::Waiting(Wait::Doubt)) => {
                    return self.add_known(client, prefix_of(&within)).await;
                }
                page => page?,
            };
            self.summaries.extend(page.runs.into_iter().filter(|it| it.chunks > 0));
            after = page.next;
            if after.is_none() {
                return Ok(());
            }
        }
    }

    /// The log lists no runs beside a doubtful one, so their names are taken from their chunks.
    async fn add_known(&mut self, client: &Client, prefix: &str) -> Result<(), Error> {
        let run_of = |id: &ChunkId| {
            let slash = id.as_str()[prefix.len()..].find('/')?;
            Run::new(&id.as_str()[..=prefix.len() + slash]).ok()
        };
        let (mut runs, mut after) = (Vec::new(), None);
        loop {
            let page = client.list_known(prefix, after).await?;
            runs.extend(page.records.iter().filter_map(|it| run_of(&it.chunk.id)));
            runs.dedup();
            let Some(last) = page.records.last().filter(|_| page.more) else { break };
            let end_of = |run: Run| ChunkId::new(&format!("{}{}", run.prefix(), char::MAX)).ok();
            after = run_of(&last.chunk.id).and_then(end_of).max(Some(last.chunk.id.clone()));
        }
        for run in runs {
            self.add(client, run).await?;
        }
        Ok(())
    }
}
