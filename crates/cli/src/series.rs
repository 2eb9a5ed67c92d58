//! `series`: numbered frames with a description.

mod input;
mod window;

use std::ops::{Range, RangeInclusive};
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Instant;

use anyhow::{Context, Result};
use chunkcast_client::{Bytes, Run};
use chunkcast_console::block_on;
use chunkcast_files::saving::Source;
use chunkcast_series::{Description, Error, Series, Survey, WriterOptions};
use serde_json::{Map, Value, json};

use self::input::Input;
use self::window::Window;
use crate::connection::{Connection, Patience};
use crate::exit::bad_input;
use crate::{local_files, output};

/// `get` reads about so much at once.
const BATCH_BYTES: usize = 64 << 20;
const MAX_BATCH_FRAMES: usize = 16_384;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Store a series' description, which never changes. Repeating it is harmless
    Create(Create),
    /// Write frames, and return once three servers have each on disk
    Put(Put),
    /// Read frames, end to end: all of them, verified, or nothing
    Get(Get),
    /// Say how many frames the detector made, so that missing last ones show
    End(End),
    /// Show the description, the end and the newest frame
    Show(Target),
    /// List the frames that are missing. Exits with 3 if there are any
    Missing(Target),
    /// Print each frame's number once all its modules can be read, until the series ends
    Follow(Follow),
}

#[derive(clap::Args)]
pub struct Target {
    run: Run,
    #[command(flatten)]
    patience: Patience,
}

impl Target {
    fn open(&self, connection: &Connection) -> Result<Series> {
        Ok(block_on(Series::open(&connection.connect(self.patience.timeout)?, self.run.clone()))?)
    }
}

impl Command {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        match self {
            Command::Create(it) => it.run(connection),
            Command::Put(it) => it.run(connection, json),
            Command::Get(it) => it.run(connection),
            Command::End(it) => Ok(block_on(it.target.open(connection)?.end(it.frames))?),
            Command::Show(it) => show(&it.open(connection)?, json),
            Command::Missing(it) => {
                let series = it.open(connection)?;
                report_missing(&series, &block_on(series.survey())?, json)
            }
            Command::Follow(it) => it.run(connection, json),
        }
    }
}

#[derive(clap::Args)]
pub struct Create {
    #[command(flatten)]
    target: Target,
    /// Of one module, such as 512,1024 [default: a frame is any bytes]
    #[arg(long, value_delimiter = ',', requires = "dtype")]
    shape: Option<Vec<u64>>,
    /// Of a pixel, such as uint16 or float32
    #[arg(long)]
    dtype: Option<String>,
    /// How the frames come compressed, such as bslz4. They may then have any size
    #[arg(long)]
    codec: Option<String>,
    /// How many parts a frame has, each put by itself
    #[arg(long, default_value_t = 1)]
    modules: u16,
    /// How many writers take turns
    #[arg(long, default_value_t = 1)]
    hosts: u32,
    /// How many frames a turn has
    #[arg(long, default_value_t = 1)]
    turn_frames: u32,
    /// The most frames that share a pack, up to 1024 [default: about 4 MB of them]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    block_frames: u32,
    /// Any JSON object
    #[arg(long, value_name = "JSON", value_parser = Description::metadata_from_json)]
    metadata: Option<Map<String, Value>>,
}

impl Create {
    fn run(self, connection: &Connection) -> Result<()> {
        let Create { target, shape, codec, modules, hosts, turn_frames, block_frames, .. } = self;
        let dtype = self.dtype.unwrap_or(Description::default().dtype);
        let metadata = self.metadata.unwrap_or_default();
        let description = Description {
            dtype,
            shape,
            codec,
            modules,
            hosts,
            turn_frames,
            block_frames,
            metadata,
        };
        let client = connection.connect(target.patience.timeout)?;
        block_on(Series::create(&client, target.run, description))?;
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Put {
    #[command(flatten)]
    target: Target,
    /// The number of the first frame
    number: u64,
    /// One frame, or if the description fixes their size, any number end to end; - is standard input
    file: PathBuf,
    #[arg(long, default_value_t = 0)]
    module: u16,
    /// From one frame's number to the next
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    step: u64,
    /// Store a pipe's frames as they come, and keep them even if it ends in mid-frame
    /// [default: gather it under TMPDIR, and store nothing unless it has whole frames]
    #[arg(long)]
    live: bool,
}

impl Put {
    fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let file = local_files::open(&self.file)?;
        let client = connection.connect(self.target.patience.timeout)?;
        // Gathering or checking the input may take as long as the measurement.
        let _hold = client.hold(self.target.run.clone());
        let series = block_on(Series::open(&client, self.target.run.clone()))?;
        let size = series.description().frame_bytes();
        let mut input = Input::new(file, size, self.live)?;
        let number_of = |index: u64| self.number.saturating_add(self.step.saturating_mul(index));
        let last = number_of(input.count().unwrap_or(0).saturating_sub(1));
        series.check_frame(self.module, last, size.unwrap_or(0) as usize)?;
        // It is emptied before each frame, so the packs under way bound it.
        let (sender, answers) = mpsc::channel();
        let options = WriterOptions { outlast_refusals: false, ..WriterOptions::default() };
        let writer = series.writer_with(options, move |it| {
            _ = sender.send(it.result.map(|_| (Instant::now(), it.frames.len() as u64)))
        })?;
        let mut window = Window::new(series.description(), self.target.patience.timeout);
        let (mut frames, mut has_more, mut has_failed) = (0, Ok(true), false);
        while matches!(has_more, Ok(true)) && !has_failed {
            has_more = input.give(|frame| {
                while !has_failed {
                    // A detector cannot wait, so its frames may fill the writer's memory.
                    let answer = match self.live || window.admits(Instant::now(), frames) {
                        true => answers.try_recv().ok(),
                        false => answers.recv().ok(),
                    };
                    match answer {
                        Some(Ok((at, count))) => window.on_stored(at, count),
                        Some(Err(_)) => has_failed = true,
                        None => break,
                    }
                }
                if has_failed {
                    return Ok(());
                }
                let number = number_of(frames);
                writer
                    .put(self.module, number, frame, 0)
                    .with_context(|| format!("frame {number}"))?;
                frames += 1;
                Ok(())
            });
        }
        writer.flush().inspect_err(|error| {
            if error.is_transient() {
                output::note("The frames may still take effect. The same put again settles them.");
            }
        })?;
        if has_more.is_err() && frames > 0 {
            output::note(format_args!("Stopped after storing {}.", output::count(frames, "frame")));
        }
        has_more?;
        if frames == 0 {
            return Err(bad_input("the input is empty, so it has no frame"));
        }
        match json {
            true => output::json(&json!({ "frames": frames })),
            false => output::line(format!("{}: {}", series.run(), output::count(frames, "frame"))),
        }
    }
}

#[derive(clap::Args)]
pub struct Get {
    #[command(flatten)]
    target: Target,
    /// A number, or FIRST-LAST
    #[arg(value_parser = parse_frames)]
    frames: RangeInclusive<u64>,
    /// [default: all, in order within each frame]
    #[arg(long)]
    module: Option<u16>,
    /// Write here instead of to standard output. On any failure the file stays as it was
    #[arg(short, long, value_name = "FILE")]
    output: Option<PathBuf>,
}

pub fn parse_range(text: &str) -> Result<RangeInclusive<u64>, &'static str> {
    let parse = |(first, last): (&str, &str)| Some(first.parse().ok()?..=last.parse().ok()?);
    let range = text.split_once('-').and_then(parse).filter(|range| !range.is_empty());
    range.ok_or("give the first index and the last, like 0-9999")
}

fn parse_frames(text: &str) -> Result<RangeInclusive<u64>, &'static str> {
    text.parse().map(|number| number..=number).or_else(|_| parse_range(text))
}

impl Get {
    fn run(self, connection: &Connection) -> Result<()> {
        let series = self.target.open(connection)?;
        let modules = self.module.map_or(0..=series.description().modules - 1, |it| it..=it);
        let mut frames = Frames { series, modules, numbers: self.frames, batch: 1 };
        match self.output.filter(|path| path != "-") {
            Some(path) => local_files::save(&mut frames, &path),
            None => local_files::pour(&mut frames, &mut std::io::stdout().lock()),
        }
    }
}

struct Frames {
    series: Series,
    modules: RangeInclusive<u16>,
    numbers: RangeInclusive<u64>,
    /// How many may fit into the next batch, going by the last.
    batch: usize,
}

impl Frames {
    /// Takes the numbers of the next batch, which has one frame at least.
    fn take_batch(&mut self) -> Result<Vec<u64>, Error> {
        let (first, mut count) =
            (*self.numbers.start(), self.numbers.clone().take(self.batch).count());
        if count > 1 && self.series.description().frame_bytes().is_none() {
            let mut sizes = vec![0; count];
            for module in self.modules.clone() {
                let parts =
                    block_on(self.series.sizes(module, first..first.saturating_add(count as u64)))?;
                sizes
                    .iter_mut()
                    .zip(parts)
                    .for_each(|(sum, part)| *sum += part.unwrap_or(0) as usize);
            }
            let fitting = sizes
                .iter()
                .scan(BATCH_BYTES, |left, &size| left.checked_sub(size).map(|it| *left = it));
            count = fitting.count().max(1);
        }
        Ok(self.numbers.by_ref().take(count).collect())
    }
}

impl Source for Frames {
    type Error = Error;

    fn next(&mut self) -> Result<Option<Bytes>, Error> {
        let numbers = self.take_batch()?;
        let read = |module| block_on(self.series.read(module, numbers.iter().copied()));
        let modules = self.modules.clone().map(read).collect::<Result<Vec<_>, _>>()?;
        let mut parts = Vec::new();
        for (at, number) in numbers.iter().enumerate() {
            for module in &modules {
                let lack =
                    || Error::NotFound(format!("{} lacks frame {number}", self.series.run()));
                parts.push(module[at].as_deref().ok_or_else(lack)?);
            }
        }
        let bytes = parts.concat();
        let fitting = numbers.len() * BATCH_BYTES / bytes.len().max(1);
        self.batch = fitting.clamp(1, MAX_BATCH_FRAMES.min(8 * self.batch));
        Ok((!numbers.is_empty()).then(|| bytes.into()))
    }
}

#[derive(clap::Args)]
pub struct End {
    #[command(flatten)]
    target: Target,
    /// They are numbered from 0
    frames: u64,
}

fn show(series: &Series, json: bool) -> Result<()> {
    let mut fields: Map<String, Value> = serde_json::from_str(&series.description().to_json())?;
    fields.insert("end".into(), block_on(series.ended())?.into());
    fields.insert("newest".into(), block_on(series.newest())?.into());
    if json {
        return output::json(&fields);
    }
    let line = |(name, value): (&String, &Value)| match value {
        Value::Null => format!("{name:<14}none\n"),
        Value::String(text) => format!("{name:<14}{text}\n"),
        other => format!("{name:<14}{other}\n"),
    };
    output::write(fields.iter().map(line).collect::<String>())
}

/// Prints the gaps, and fails with `not-found` if there are any.
pub fn report_missing(series: &Series, survey: &Survey, json: bool) -> Result<()> {
    let modules = series.description().modules;
    let gaps_of = |module| survey.missing_of(module).into_iter().map(move |gap| (module, gap));
    let gaps = Vec::from_iter((0..modules).flat_map(gaps_of));
    let line = |(module, Range { start, end }): &(u16, Range<u64>)| {
        let name = if modules > 1 { format!("module {module}\t") } else { String::new() };
        let last = if start + 1 < *end { format!("-{}", end - 1) } else { String::new() };
        format!("{name}{start}{last}\n")
    };
    let object = |(module, gap): &(u16, Range<u64>)| {
        let (first, last) = (gap.start, gap.end - 1);
        json!({ "module": module, "first": first, "last": last })
    };
    let printed = match json {
        true => output::json(&Vec::from_iter(gaps.iter().map(object))),
        false => output::write(gaps.iter().map(line).collect::<String>()),
    };
    // The verdict comes first: a reader that stops early, as `head` does, must not hide it.
    if !gaps.is_empty() {
        return Err(Error::NotFound(format!("{} has gaps", series.run())).into());
    }
    if survey.end.is_none() {
        let frames = survey.frames();
        output::note(format_args!("No gaps in {frames} frames. Without an end, more may be due."));
    }
    printed
}

#[derive(clap::Args)]
pub struct Follow {
    #[command(flatten)]
    target: Target,
    /// Leave out the frames below this number
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Wait for this module alone
    #[arg(long)]
    module: Option<u16>,
}

impl Follow {
    /// Rides out elections and cuts.
    fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let series = self.target.open(connection)?;
        let mut follower = match self.module {
            Some(module) => series.follow_module(module, self.from)?,
            None => series.follow(self.from),
        };
        let mut waiting = false;
        loop {
            let frames = match block_on(follower.next_batch_within(std::time::Duration::MAX)) {
                Err(error) if error.is_transient() => {
                    if !std::mem::replace(&mut waiting, true) {
                        output::note(format_args!("Waiting for the cluster ({error})"));
                    }
                    continue;
                }
                result => result?,
            };
            let Some(frames) = frames else { return Ok(()) };
            waiting &= frames.is_empty();
            let line = |number: u64| match json {
                true => format!("{}\n", json!({ "number": number })),
                false => format!("{number}\n"),
            };
            output::stream(frames.iter().map(|frame| line(frame.number)).collect::<String>())?;
        }
    }
}
