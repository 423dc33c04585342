package ingest

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

// duckDB returns the rows of the last statement, as Python prints them.
func (r *rig) duckDB(sql string) string {
	const script = "import duckdb, sys; print(duckdb.connect(config={'autoinstall_known_extensions': False}).execute(sys.argv[1]).fetchall())"
	return strings.TrimSpace(start(r.TB, "", r.dir, nil, installed(r, "duckdb/bin/python"), "-X", "utf8", "-c", script, sql).exits(0))
}

func TestDuckDBReadsAnExportAndWritesWhatAnImportReads(t *testing.T) {
	t.Parallel()
	r := newSmallRig(t)
	r.duckDB(`COPY (SELECT 'żółw' AS Device, TIMESTAMPTZ '2027-01-08 10:00:00.25+01' AS time,
		'\x00\xFF'::BLOB AS blob, DATE '2027-01-08' AS date, -0.05::DECIMAL(4, 2) AS decimal, -12345678901234567890.5::DECIMAL(30, 1) AS decimal30,
		1234567.125::DOUBLE AS double, '' AS empty, 0.1::FLOAT AS float, {'lat': 52.52, 'sats': [[1, 2], [], [3]]} AS gps, -7::TINYINT AS int,
		TIMESTAMP_NS '2027-01-08 09:00:00.000000001' AS local, MAP {'k': 1} AS map, NULL::INT AS nothing, true AS ok, 'C:\x64 "a"' AS path,
		TIME '09:30:00.5' AS shift, [{'bar': 2.5}, {'bar': 2.4}] AS tyres, 4294967295::UINTEGER AS u32, 18446744073709551615::UBIGINT AS u64,
		UUID 'f47ac10b-58cc-4372-a567-0e02b2c3d479' AS uuid) TO 'in.parquet'`)
	r.tern("import readings in.parquet").exits(1, "--key")
	r.tern("import readings in.parquet --key {device} --time local").exits(1, "in.parquet:1: ", "--time-zone")
	r.tern("import readings in.parquet --key {device}#{time}").exits(0)
	stored := r.cells()
	testkit.Equal(t, "the cells", strings.NewReplacer("żółw#2027-01-08T09:00:00.250000Z ", "", "\n", " ").Replace(stored),
		"blob=\x00\xff date=2027-01-08 decimal=-0.05 decimal30=-12345678901234567890.5 double=1234567.125 empty= float=0.1 "+
			"gps.lat=52.52 gps.sats.0.0=1 gps.sats.0.1=2 gps.sats.2.0=3 int=-7 local=2027-01-08T09:00:00.000000001 map.0.key=k map.0.value=1 "+
			`ok=true path=C:\x64 "a" shift=09:30:00.5 tyres.0.bar=2.5 tyres.1.bar=2.4 u32=4294967295 u64=18446744073709551615 uuid=f47ac10b-58cc-4372-a567-0e02b2c3d479`)

	r.tern("export readings out.parquet --resume").exits(1, "there is no out.parquet.readings.progress")
	r.tern("export readings out.parquet").exits(0, "23 cells")
	testkit.Equal(t, "what DuckDB reads", r.duckDB(`SELECT key, family, epoch_us(timestamp), typeof(timestamp), value::DOUBLE,
		(SELECT hex(value::BLOB) FROM 'out.parquet' WHERE qualifier = 'blob'), (SELECT count(*) FROM 'out.parquet') FROM 'out.parquet' WHERE qualifier = 'gps.lat'`),
		"[('żółw#2027-01-08T09:00:00.250000Z', 'r', 1799398800250000, 'TIMESTAMP WITH TIME ZONE', 52.52, '00FF', 23)]")
	r.duckDB(`COPY (FROM 'out.parquet') TO 'again.parquet'`)
	testkit.Check(t, r.client.DropTable(t.Context(), table))
	r.tern("table create readings r").exits(0)
	r.tern("import readings again.parquet --dry-run").exits(1, "--escaped")
	r.tern("import readings again.parquet --escaped").exits(0)
	testkit.Equal(t, "the cells that went through DuckDB", r.cells(), stored)

	r.duckDB(`COPY (SELECT 'a' AS device, INTERVAL 3 DAY AS span) TO 'odd.parquet'`)
	r.tern("import readings odd.parquet --key {device}").exits(1, "column span", "cast it to text")
}

func TestDuckDBReadsTheWideShardsOfADayThatCameInSeveralFiles(t *testing.T) {
	t.Parallel()
	r := newSmallRig(t)
	writeFile(t, r.dir, "1.csv", "device,time,speed\na,2027-01-07T09:00:00Z,1\na,"+nine+",2\nb,"+nine+",3\n")
	writeFile(t, r.dir, "2.csv", "device,time,speed\nc,2027-01-08 10:00,4\n")
	writeFile(t, r.dir, "3.jsonl", `{"device":"z","time":"`+nine+`","speed":5,"note":"a,\"b\""}`+"\n")
	const load = "import readings 1.csv 2.csv 3.jsonl --key {device}#{time}"
	r.tern(load).exits(1, "2.csv:2: ", "Failed: 2.csv", "1 of 3 files")
	r.tern(load+" --resume").exits(1, "2.csv: an earlier run said")
	r.tern(load+" --resume --time-zone UTC").exits(0, "Imported 1 cell", "table: 3, of which an earlier run imported 2")

	r.tern("export readings x.csv --shard 3/2").exits(1, "bad --shard")
	r.tern("export readings x.csv --shard 1/2 --from now-1d").exits(1, "as dates")
	for format, reader := range map[string]string{"parquet": "read_parquet", "csv": "read_csv", "jsonl": "read_json"} {
		for shard := range 2 {
			r.tern("export readings day-%d.%s --wide --from 2027-01-08T00:00:00Z --to 2027-01-09T00:00:00Z --shard %[1]d/2", shard, format).exits(0)
		}
		query := `SELECT count(*), sum("r:speed"::DOUBLE), max("r:note"), epoch_us(min(timestamp)) FROM ` + reader + `('day-*.` + format + `', union_by_name = true)`
		testkit.Equal(t, "what DuckDB reads of "+format, r.duckDB(query), `[(4, 14.0, 'a,"b"', 1799398800000000)]`)
	}
}

func TestTheCommandsOfTheManualWork(t *testing.T) {
	t.Parallel()
	kafka, mosquitto, r := startKafka(t, kafkaOptions{}), startMosquitto(t, "", ""), newRig(t, local.Options{Servers: 1})
	page, err := os.ReadFile("../../docs/using/ingest.md")
	testkit.Check(t, err)
	blocks := map[string]string{}
	for _, block := range regexp.MustCompile("(?s)```(\\w+)\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		blocks[block[1]] += block[2]
	}
	testkit.Equal(t, "the settings that the manual advises", blocks["conf"], mosquittoSettings)
	writeFile(t, r.dir, "trucks.csv", blocks["csv"])
	here := strings.NewReplacer("localhost:9092", kafka.addr, "localhost:1883", mosquitto.addr, "'", "", "tern ", "")
	for line := range strings.Lines(here.Replace(blocks["sh"])) {
		if strings.Contains(line, "localhost") {
			t.Fatalf("no broker of this test stands for that in: %s", line)
		}
		command, source := r.tern("%s", line), strings.Fields(line)[1]
		publish := map[string]publisher{"kafka": kafka.publish, "mqtt": mosquitto.publisher()}[source]
		if publish == nil {
			command.exits(0)
			continue
		}
		command.until("the bridge runs", func() bool { return command.says("writing what arrives") })
		testkit.Check(t, publish(t.Context(), reading(source, "2027-01-08 09:00", 1), reading(source, "2027-01-08 10:00Z", 2)))
		command.until("the row is there", func() bool { return strings.Contains(r.cells(), source) })
		command.stop("Wrote 1 message", "1 bad")
	}
	contains(t, r.cells(), "kafka#2027-01-08T09:00:00.000000Z v=1", "mqtt#2027-01-08T09:00:00.000000Z v=1", "truck-7#2027-01-08T09:00:20.000000Z speed=63")
}

// B509.
func TestBugTimestampReplacesNoTimeOfAFileUnasked(t *testing.T) {
	t.Parallel()
	r := newSmallRig(t)
	const command = "import readings %s --key {device} --timestamp " + nine
	for name, text := range map[string]string{"a.csv": "device,time,v\na,2027-01-05T09:00:00Z,x\n", "a.jsonl": string(reading("a", nine, 1).value)} {
		r.tern(command, writeFile(t, r.dir, name, text)).exits(1, "add --time none")
	}
	testkit.Equal(t, "the cells", r.cells(), "")
	r.tern(command, "a.csv --time none").exits(0)
	r.tern(command, writeFile(t, r.dir, "b.csv", "device,v\nb,x\n")).exits(0)
	testkit.Equal(t, "the rows", r.having("x"), 2)
}
