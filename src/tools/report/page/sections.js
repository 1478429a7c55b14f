// The page, from top to bottom.

const facts = JSON.parse(document.getElementById("facts").textContent);
const arrays = facts.outputs.map(sample => sample.problem ? sample : decode(sample));
const eventsOf = name => facts.events.filter(event => event.event === name);
const baseName = path => path.split("/").at(-1);
const WIDE = {width: 1100, height: 210};

const section = (id, title, ...body) => html("section", {id}, html("h2", {}, title), body);
const cards = elements => html("div", {class: "cards"}, elements);
const table = (headings, rows) => html("table", {}, headings && html("tr", {}, headings), rows);

function heading() {
  const {job} = facts, finished = facts.state === "finished" && eventsOf("finished").at(-1);
  const figures = [[counted(facts.iteration), "iterations"]].concat(finished ? [
    [duration(Math.max(finished.total_s, finished.time - facts.events[0].time)), "in all"],
    [duration(finished.setup_s), "to set up"],
    finished.iterations > facts.resumed_from &&
      [duration(finished.solve_s / (finished.iterations - facts.resumed_from)), "an iteration"],
    [counted(finished.rounds), "reduction rounds"],
    [bytes(finished.sent_bytes), "sent"],
    [bytes(finished.peak_memory_bytes), "largest process"]] : []);
  const started = facts.events.length ? `, started ${new Date(1000 * facts.events[0].time).toLocaleString("en-GB", {dateStyle: "long", timeStyle: "short"})}` : "";
  document.title = `${baseName(job.program)} · Tessel report`;
  return html("header", {},
    html("h1", {}, baseName(job.program), html("span", {class: `state ${facts.state}`}, facts.state)),
    note(`${plural(job.processes, "process", "processes")} and ${plural(job.tiles, "tile")} on ` +
         `${plural(Math.max(1, job.machines), "machine")}${started}`),
    facts.state !== "finished" && facts.reason !== "" && html("pre", {class: "card"}, facts.reason),
    facts.resumed_from > 0 && note(`It last resumed from iteration ${counted(facts.resumed_from)}; all costs but the whole time count from there.`),
    html("div", {class: "figures"}, figures.filter(Boolean).map(([value, name]) =>
      html("div", {class: "card"}, html("b", {}, value), html("small", {}, name)))));
}

function savedArrays() {
  const saved = facts.saved.samples.map(sample => sample.problem ? sample : decode(sample));
  return facts.saved.note !== "" && section("saved", "Saved arrays", cards(saved.map(arrayCard)), note(facts.saved.note));
}

function outputs() {
  const byRank = [...arrays].sort((a, b) => (b.axes?.length ?? 0) - (a.axes?.length ?? 0));
  return arrays.length > 0 && section("outputs", "Outputs", cards(byRank.map(arrayCard)),
    facts.output_count > arrays.length && note(`These are the last of ${plural(facts.output_count, "file")}.`));
}

function convergence() {
  const series = [...facts.series, ...arrays.flatMap(fallingSeries)];
  return section("convergence", "Convergence", series.length === 0
    ? note('Numbers that a program prints again and again are plotted here: print "step {k}: misfit {misfit}".')
    : cards(series.map(({name, x, y, x_name}) => {
        const values = y.map(value => value ?? NaN);
        return card(name, `${brief(values[0])} → ${brief(values.at(-1))}`, lineChart(x, values, x_name));
      })));
}

/** What the kinds of step that can take time are doing. */
const KINDS = {sweep: "loop over arrays", round: "combine results", deliver: "send to keys", multiply: "sparse product",
               halo: "halo exchange", saving: "checkpoint", measure: "read", list: "list nonzeros", test: "find nonzeros"};

function profileRow(row, allSeconds, mostSeconds) {
  const bar = (kind, seconds) => html("span", {class: kind, style: `width: ${100 * seconds / mostSeconds}%`, title: `${kind} ${duration(seconds)}`});
  const line = (number, i) => html("code", {title: (row.source[i] ?? "").trim()},
                                   html("i", {}, number), (row.source[i] ?? "").trim().replace(/  +\/\/.*/, ""));
  const cells = [duration(row.mean_s), `${(100 * row.mean_s / allSeconds).toFixed(1)}%`, (row.max_s / row.mean_s).toFixed(2),
                 ...row.messages > 0 ? [counted(row.messages), bytes(row.sent_bytes)] : ["–", "–"]];
  return html("tr", {},
    html("td", {class: "source"}, baseName(row.file) !== baseName(facts.job.program) && note(baseName(row.file) || row.kind),
         row.lines.map(line)),
    html("td", {class: "kind"}, KINDS[row.kind] ?? row.kind),
    html("td", {}, html("div", {class: "share"}, bar("working", row.mean_s - row.waiting_s), bar("waiting", row.waiting_s))),
    cells.map(text => html("td", {class: "number"}, text)));
}

/** The rows that take a hundredth of the time, and on request the smaller ones. */
function profile() {
  const allSeconds = total(facts.profile.map(row => row.mean_s));
  const rows = facts.profile.filter(row => row.mean_s > 0).sort((a, b) => b.mean_s - a.mean_s);
  if (rows.length === 0)
    return section("profile", "Time by source line", note("Run with --profile to see this, and the balance across processes."));
  const key = kind => [html("span", {class: `key ${kind}`}), kind];
  const headings = [html("th", {}, "lines (fused ones share a row)"), html("th", {}, "mostly"), html("th", {}, key("working"), key("waiting")),
                    ...["time", "share", "max/mean", "messages", "sent"].map(text => html("th", {class: "number"}, text))];
  const elements = rows.map(row => profileRow(row, allSeconds, rows[0].mean_s));
  const small = elements.filter((_, i) => rows[i].mean_s < 0.01 * allSeconds);
  const more = html("button", {}, `Show ${plural(small.length, "smaller row")}`);
  for (const element of small) element.hidden = true;
  more.onclick = () => [more, ...small].forEach(element => element.hidden = !element.hidden);
  return section("profile", "Time by source line", html("div", {class: "card"}, table(headings, elements), small.length > 0 && more));
}

function balance() {
  const busy = facts.busy_s, most = extremes(busy)[1], mean = total(busy) / busy.length;
  if (busy.length < 2) return false;
  const {root, x, y} = chart([-0.5, busy.length - 0.5], [0, most], {xName: "process", ...WIDE});
  fill(root, {}, [
    busy.map((seconds, rank) => svg("rect",
      {class: "bar", x: x(rank - 0.4), y: y(seconds), width: x(0.8) - x(0), height: y(0) - y(seconds)},
      svg("title", {}, `process ${rank}: ${duration(seconds)}`))),
    svg("line", {class: "mean", x1: x(-0.5), x2: x(busy.length - 0.5), y1: y(mean), y2: y(mean)})]);
  const nonzeros = eventsOf("finished").at(-1)?.nonzero_imbalance ?? 1;
  return section("balance", "Balance across processes", card("Seconds of work",
    `the busiest has ${(most / mean).toFixed(2)} × the mean` +
    (nonzeros > 1 ? `; the fullest tile has ${nonzeros.toFixed(2)} × the mean nonzeros` : ""), root));
}

function story(event) {
  switch (event.event) {
    case "started": return `${plural(event.processes, "process", "processes")} on ${plural(event.machines, "machine")}`;
    case "failed": return `${event.what}, near iteration ${counted(event.iteration)}`;
    case "resumed": return `from iteration ${counted(event.iteration)}`;
    case "finished": return plural(event.iterations, "iteration");
    default: return event.what ?? event.reason ?? event.text ?? event.message ?? "";
  }
}

function timeline() {
  if (facts.events.length === 0) return false;
  const since = event => event.time - facts.events[0].time, saves = eventsOf("saved");
  const told = facts.events.filter(event => event.event !== "saved" && story(event));
  const {root, x, y} = chart([0, extremes(facts.events.map(since))[1]], [0, Math.max(1, facts.iteration)],
                             {xName: "seconds", wholeX: false, ...WIDE});
  fill(root, {}, [
    svg("path", {class: "curve", d: `M${x(0)},${y(0)}` + saves.map(save => `H${x(since(save))}V${y(save.iteration)}`).join("")}),
    told.filter(event => event.event !== "notice").map(event => svg("line",
      {class: `mark ${event.event}`, x1: x(since(event)), x2: x(since(event)), y1: y(0), y2: 10}, svg("title", {}, story(event)))),
    eventsOf("failed").map(event => svg("circle", {class: "failure", r: 5, cx: x(since(event)), cy: y(event.iteration)},
                                        svg("title", {}, story(event))))]);
  const rows = told.slice(-200).map(event => html("tr", {}, html("td", {class: "number"}, duration(since(event))),
    html("td", {class: `mark ${event.event}`}, event.event), html("td", {style: "width: 85%"}, story(event))));
  return section("timeline", "Checkpoints and faults", card(
    saves.length ? "Latest saved iteration" : "Nothing was saved",
    plural(eventsOf("failed").length, "failure") + (facts.job.machines < 2 ? "; a checkpoint needs two machines" : ""), saves.length > 0 && root, table(false, rows)));
}

function details() {
  const {count, last} = facts.printed, parameters = Object.entries(facts.job.parameters);
  const settings = [...parameters, ["--input", facts.job.input], ["--output", facts.job.output], ["Tessel", facts.job.version]];
  return section("details", "Details", cards([
    count > 0 && wide(card("Printed", count > last.length ? `the last ${last.length} of ${plural(count, "line")}` : "",
                           html("pre", {}, last.join("\n")))),
    wide(card("Settings", "", table(false, settings.map(([name, value]) =>
      html("tr", {}, html("td", {class: "number"}, name), html("td", {style: "width: 85%"}, html("code", {}, value)))))))]));
}

fill(document.querySelector("main"), {}, [heading, outputs, savedArrays, convergence, profile, balance, timeline, details].map(part => part()));
