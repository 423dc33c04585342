// The types of the scripts in web/assets: what the master's /api/ answers, and what the pages share.

/** The parameters after the # of the address. */
type Params = Record<string, string>;
/** What an element can be made of. Whatever is false, empty or absent is left out. */
type Part = Node | string | number | false | null | undefined | Part[];
/** The element that a name such as 'div.tip' makes. */
type Made<Name extends string> = Name extends keyof HTMLElementTagNameMap ? HTMLElementTagNameMap[Name] : HTMLElement;
interface Column<Item> { name: Part; show(item: Item): Part; number?: boolean }
interface SortedColumn<Item> extends Column<Item> { field: keyof Item & string }
interface Page { view: HTMLElement[]; refresh(cluster: Cluster): unknown }

interface Answers {
  overview: Cluster;
  heat: Heat;
  top: {
    seconds: number; tables: Busy[] | null;
    tablets: (Busy & {start_key: string; end_key: string; server: string})[] | null; callers: (Busy & {token: string; host: string})[] | null;
  };
  events: {events: LoggedEvent[] | null; more: boolean; counts: Record<string, number>};
  tablets: {tablets: Tablet[]};
  tables: string[];
  rows: {rows: Row[]; next: string};
  plot: Plotted;
}

interface Cluster {
  leader: string; table_names: string[]; notes: string[]; needs: string[];
  tables: number; tablets: number; unserved_tablets: number; repairs: number; most_repairs: number; pause_ms: number; spans_ms: number[];
  masters: Master[]; servers: Server[]; stores: Store[]; past: Moment[]; latest: LoggedEvent[] | null;
  recoveries: {server: string; tablets: number; workers: number; done: number; total: number}[];
}
interface Busy { table: string; load: number; writes_per_s: number; reads_per_s: number; read_bytes_per_s: number }
interface Master { name: string; up: boolean }
interface Server {
  name: string; addr: string; tablets: number; writes_per_s: number; reads_per_s: number; most_files: number; throttled_tablets: number;
  stored_bytes: number; buffer_bytes: number; log_bytes: number; debt_bytes: number;
}
interface Store { name: string; addr: string; domain: string; state: string; up: boolean; used_bytes: number; free_bytes: number }
/** A time, and the rates and latencies then. */
type Moment = Record<string, number>;
interface LoggedEvent { kind: string; what: string; facts: string; node: string; time: number; why?: string; table?: string; keys?: [string, string] }

type HeatRow = {table: string; key: string};
type Patch = [row: number, rows: number, tablets: number, load: number, server: number];
interface Heat { times: number[]; rows: HeatRow[] | null; servers: string[]; columns: Patch[][] }
interface Pointed { time: number; from: HeatRow; to?: HeatRow; tablets: number; load: number; server: string }

interface Condition { load: number; buffer_bytes: number; debt_bytes: number; most_files: number; throttled: boolean; merging: boolean }
interface Tablet {
  start: string; end: string; server: string; bytes: number; condition: Condition | null;
  slices: {file: string; written: number; bytes: number; cells: number; deletes: number}[] | null;
}

interface Row { key: string; cells: {column: string; timestamp: string; value: string; bytes: number}[]; more: boolean }
type Point = [time: number, count: number, min: number, mean: number, max: number];
interface Line { column: string; points: Point[]; not_numbers: number }
interface Plotted { from: number; to: number; bucket: number; lines: Line[]; unshown: string[] | null; rows: Row[] }
