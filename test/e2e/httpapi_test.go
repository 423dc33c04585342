package e2e

import (
	"bufio"
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
)

const rowsPath = "/v1/tables/" + rigTable

// webAnswer is what an HTTP client got. err is that of reading the body.
type webAnswer struct {
	status int
	header http.Header
	body   string
	err    error
}

var (
	following    = &http.Client{Transport: new(http.Transport)}
	notFollowing = &http.Client{Transport: new(http.Transport), CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
)

// ask sends server-1 a GET, or a POST if there is a body. The headers are names and values in turn.
func (r *rig) ask(by *http.Client, path, body string, headers ...string) webAnswer {
	method := map[bool]string{true: http.MethodGet, false: http.MethodPost}[body == ""]
	request, err := http.NewRequestWithContext(r.ctx, method, "http://"+r.node("server-1").HTTP+path, strings.NewReader(body))
	r.must(err)
	request.Header.Set("Content-Type", "application/x-ndjson")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := by.Do(request)
	if err != nil {
		return webAnswer{err: err}
	}
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(response.Body)
	return webAnswer{response.StatusCode, response.Header, string(text), err}
}

func (r *rig) wantAnswer(got webAnswer, status int, phrases ...string) {
	r.Helper()
	if got.status != status || got.err != nil || lacks(got.body, phrases) != nil {
		r.Errorf("got %d, %.400q, %v; want %d with %q", got.status, got.body, got.err, status, phrases)
	}
}

func rowLine(key, value string) string {
	return fmt.Sprintf(`{"key":%q,"cells":[{"family":"f","qualifier":"q","timestamp":1000,"value":%q}]}`+"\n", key, value)
}

func (r *rig) valueOf(key string) string {
	row, err := r.client.Table(rigTable).Get(r.ctx, []byte(key))
	r.must(err)
	value, _ := row.Value("f", []byte("q"))
	return string(value)
}

func TestTheHTTPAPIAnswersAsTheCommandLineDoes(t *testing.T) {
	r := newRig(t, local.Options{Servers: 2})
	var body strings.Builder
	for i := range 4000 {
		fmt.Fprintf(&body, `{"key":"%d#%04d","cells":[{"family":"f","qualifier":"n","timestamp":"%ds","value":%d.5},`+
			`{"family":"f","qualifier":"\\x00","value":"<\"größe\"> \\x5c"}]}`+"\r\n", i%10, i, 1_800_000_000+i, i%7)
	}
	r.wantAnswer(r.ask(following, rowsPath+"/rows?escaped=true", "\ufeff"+body.String()), 200, `"rows":4000`, `"cells":8000`)
	for query, command := range map[string]string{
		"rows":                                   "scan",
		"rows?key=3%230003":                      "get 3#0003",
		"rows?prefix=3&reverse&limit=7":          "scan --prefix 3 --reverse --limit 7",
		"rows?start=1&end=5&from=1800003000s":    "scan --start 1 --end 5 --from 1800003000s",
		"rows?column=f:n&column=f&versions=1":    "scan --column f:n --column f --versions 1",
		"count":                                  "count",
		"count?to=2027-01-15T08:01:00Z&prefix=4": "count --to 2027-01-15T08:01:00Z --prefix 4",
		"latest?prefix=9&prefix=x&prefix=0":      "latest 9 x 0",
		"series?column=f:n&bucket=7m":            "series --column f:n --bucket 7m",
	} {
		name, rest, _ := strings.Cut(command, " ")
		want := tern(t, append([]string{name, rigTable, "--json", "--cluster", r.ManifestPath()}, strings.Fields(rest)...)...).succeeds()
		if got := r.ask(following, rowsPath+"/"+query, ""); got.status != 200 || got.body != want || want == "" {
			t.Errorf("%s gave %d, %.300q; tern %s gave %.300q", query, got.status, got.body, command, want)
		}
	}
	many := r.ask(following, rowsPath+"/latest", strings.Repeat("prefix=3%23&", 3000), "Content-Type", "application/x-www-form-urlencoded")
	equal(t, "latest rows by POST", strings.Count(many.body, `"3#3993"`), 3000)
	words := r.ask(following, rowsPath+`/series?column=f:\x00&bucket=1d`, "")
	equal(t, "a series of words", words.body+words.header.Get("Tern-Not-Numbers"), "4000")
}

func TestTheHTTPAPIRefusesBadInputAndWritesNoneOfIt(t *testing.T) {
	r := newRig(t, local.Options{Servers: 1})
	for query, phrase := range map[string]string{
		"rows?prefx=a": "no parameter", "rows?prefix=a&prefix=b": "only one", "rows?prefix=a&start=b": "either", "rows?key=a&prefix=b": "either",
		"rows?limit=-1": "whole number", "rows?start=b&end=a": "after its end", `rows?prefix=\xz`: "bad escape", "rows?key=": "key",
		"rows?from=1800000000": "needs a unit", "rows?format=xml": "jsonl or csv", "rows?column=g": "no family", "rows?a=%zz": "malformed",
		"latest": "give a prefix", "series?column=f:q": "bucket", "series?column=f:q&bucket=1h&encoding=int32": "no encoding", "count?limit=1": "no parameter",
	} {
		r.wantAnswer(r.ask(following, rowsPath+"/"+query, ""), 400, `"code":"invalid"`, phrase)
	}
	r.wantAnswer(r.ask(following, "/v1/tables/absent/count", ""), 404, "not_found")
	for line, phrase := range map[string]string{
		`{"key":"k"`: "whole object", `{"key":"k","cells":[]}`: "no cells", `{"key":"k","cells":[{"family":"f"}]}`: "a value",
		`{"key":"k","cells":[{"family":"f","value":1,"time":2}]}`: "/cells/0/time", `{"cells":[{"family":"f","value":1}]}`: "key",
		`{"key":"k","cells":[{"family":"f","value":1,"timestamp":1800000000000}]}`: "needs a unit", rowLine("k", `C:\x64`): "literal=true",
		`{"key":"k","cells":[{"family":"f","value":"` + "\xff" + `"}]}`: "UTF-8",
	} {
		r.wantAnswer(r.ask(following, rowsPath+"/rows", rowLine("good", "v")+line), 400, "line 2", phrase)
	}
	r.must(r.client.CreateTable(r.ctx, api.Schema{Name: "brief", Families: []api.Family{{Name: "f", Rule: api.Rule{MaxAge: timeout}}}}))
	r.wantAnswer(r.ask(following, "/v1/tables/brief/rows", rowLine("k", "v")), 400, "could never be read")
	r.wantAnswer(r.ask(following, rowsPath+"/count", ""), 200, `{"rows":0}`)

	mixed := rowLine("good", `C:\x64`) + strings.Replace(rowLine("bad", "v"), `"f"`, `"g"`, 1)
	r.wantAnswer(r.ask(following, rowsPath+"/rows?literal=true", mixed), 404, "1 of 2 rows failed", `"failed":[{"line":2,"code":"not_found"`)
	equal(t, "the row beside a refused one", r.valueOf("good"), `C:\x64`)
}

// Whatever holds a request, be it the network or a proxy, can only deliver it late. Its caller then follows no more redirects.
func TestAnHTTPWriteThatWasGivenUpNeverLandsOverALaterOne(t *testing.T) {
	r := newRig(t, local.Options{Servers: 2})
	table := r.client.Table(rigTable)
	for _, key := range []string{"1", "3", "5", "7", "9"} { // Of every tablet, and so of both servers.
		r.wantAnswer(r.ask(following, rowsPath+"/rows", rowLine(key, "first")), 200)
		for want, later := range map[string]func(){
			"by HTTP": func() { r.wantAnswer(r.ask(following, rowsPath+"/rows", rowLine(key, "by HTTP")), 200) },
			"native":  func() { r.must(table.Apply(r.ctx, []byte(key), api.Put("f", []byte("q"), 1000, []byte("native")))) },
			"":        func() { r.must(table.Apply(r.ctx, []byte(key), api.DeleteRow())) },
		} {
			begun := r.ask(notFollowing, rowsPath+"/rows", rowLine(key, "its confirmation was held"))
			r.wantAnswer(begun, 303, "NOT written")
			later()
			if late := r.ask(notFollowing, begun.header.Get("Location"), ""); late.status == 200 {
				t.Errorf("a confirmation that was held got %s", late.body)
			}
			r.wantAnswer(r.ask(notFollowing, rowsPath+"/rows", rowLine(key, "its request was held")), 303)
			equal(t, "row "+key, r.valueOf(key), want)
		}
		r.wantAnswer(r.ask(following, rowsPath+"/rows", rowLine(key, "last")), 200)
	}
	equal(t, "rows with the last value", strings.Count(r.ask(following, rowsPath+"/rows", "").body, `"last"`), 5)
}

func TestCurlSucceedsOnlyIfItsRowsAreWritten(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("this machine has no curl")
	}
	r := newRig(t, local.Options{Servers: 1})
	for _, flags := range []string{"-s", "-sf", "-sL", "-sfL"} {
		curl := exec.CommandContext(r.ctx, "curl", flags, "-H", "Content-Type: application/json", "-d", rowLine(flags, "v"), "http://"+r.node("server-1").HTTP+rowsPath+"/rows")
		out, err := curl.CombinedOutput()
		if written := r.valueOf(flags) == "v"; written != (err == nil) || written != strings.Contains(flags, "L") || written == strings.Contains(string(out), "NOT written") {
			t.Errorf("curl %s printed %q and ended with %v; the row is written: %v", flags, out, err, written)
		}
	}
}

func TestHTTPWritesAreAsTheyWereAnsweredThroughMovesAndACrash(t *testing.T) {
	r := newRig(t, local.Options{Servers: 3})
	ctx, stop := context.WithCancel(r.ctx)
	var writing sync.WaitGroup
	var codes sync.Map // By key. It is "" for a row that was acknowledged.
	for writer := range 4 {
		writing.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				var body strings.Builder
				key := func(line int) string { return fmt.Sprintf("%d-%d-%d", line, writer, n) }
				for line := 1; line <= 9; line++ { // With the server's time, a row that is written twice has two cells.
					fmt.Fprintf(&body, `{"key":%q,"cells":[{"family":"f","value":1}]}`+"\n", key(line))
					codes.Store(key(line), "")
				}
				got := r.ask(following, rowsPath+"/rows", body.String())
				var answer struct {
					Failed []struct {
						Line int
						Code string
					}
				}
				if err := json.Unmarshal([]byte(got.body), &answer); err != nil || (got.status == 200) != (len(answer.Failed) == 0) {
					t.Errorf("a write got %+v", got)
					return
				}
				for _, failed := range answer.Failed {
					codes.Store(key(failed.Line), failed.Code)
				}
			}
		})
	}
	for i := range 9 {
		r.must(r.client.Move(r.ctx, rigTable, rowKey(i), fmt.Sprint("server-", 1+i%3)))
	}
	r.kill("server-3")
	r.await("every tablet is served", func() error { _, err := r.client.Table(rigTable).Count(r.ctx, api.All()); return err })
	stop()
	writing.Wait()
	cells, tally := map[any]int{}, map[any]int{}
	for row, err := range r.client.Table(rigTable).Scan(r.ctx, api.All()) {
		r.must(err)
		cells[string(row.Key)] = len(row.Cells)
	}
	for key, code := range codes.Range {
		if tally[code]++; cells[key] > 1 || code != "unknown" && (code == "") != (cells[key] == 1) {
			t.Fatalf("row %s was answered with %q, and has %d cells", key, code, cells[key])
		}
	}
	if t.Logf("rows by their codes: %v", tally); tally[""] == 0 {
		t.Error("no write was acknowledged")
	}
}

func TestAnotherOriginCanNeitherReadNorWriteByHTTP(t *testing.T) {
	r := newRig(t, local.Options{Servers: 1})
	r.wantAnswer(r.ask(following, rowsPath+"/rows", rowLine("k", "secret")), 200)
	for _, headers := range [][]string{
		{"Origin", "http://other.test"}, {"Origin", "null"},
		{"Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "script"}, {"Sec-Fetch-Site", "same-site", "Sec-Fetch-Dest", "empty"},
		{"Host", "rebound.test", "Origin", "http://rebound.test", "Sec-Fetch-Site", "same-origin"}, {"Host", "rebound.test"},
	} {
		for _, path := range []string{"/rows", "/count", "/latest?prefix=k", "/series?column=f:q&bucket=1h"} {
			r.wantAnswer(r.ask(following, rowsPath+path, "", headers...), 403)
		}
		r.wantAnswer(r.ask(following, rowsPath+"/rows", rowLine("k", "changed"), headers...), 403)
	}
	// A form can be sent by a browser that is too old for any of those headers.
	r.wantAnswer(r.ask(following, rowsPath+"/rows", rowLine("k", "changed"), "Content-Type", "text/plain"), 400, "Content-Type")
	equal(t, "the row", r.valueOf("k"), "secret")
	header := r.ask(following, rowsPath+"/rows", "").header
	equal(t, "who may read an answer", header.Get("Access-Control-Allow-Origin")+header.Get("Cross-Origin-Resource-Policy"), "same-origin")
	equal(t, "sniffing", header.Get("X-Content-Type-Options"), "nosniff")
}

func TestAnHTTPAnswerThatBreaksOffCannotPassForAWholeOne(t *testing.T) {
	r := newRig(t, local.Options{Servers: 1})
	for _, format := range []string{"jsonl", "csv"} {
		// The first tablet has more than the sockets hold, so the answer waits within it. Escapes make it large.
		var b api.Batch
		for i := range 1500 {
			b.Add(fmt.Appendf(nil, "1%05d", i), api.Put("f", nil, 0, make([]byte, 8<<10)))
		}
		r.must(r.client.Table(rigTable).Write(r.ctx, &b))
		open := func(version string) *http.Response {
			conn, err := new(net.Dialer).DialContext(r.ctx, "tcp", r.node("server-1").HTTP)
			r.must(err)
			t.Cleanup(func() { _ = conn.Close() })
			_, err = fmt.Fprintf(conn, "GET %s/rows?format=%s HTTP/%s\r\nHost: localhost\r\n\r\n", rowsPath, format, version)
			r.must(err)
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			r.must(err)
			return response
		}
		old, response := open("1.0"), open("1.1")
		equal(t, "the status of a long answer in HTTP/1.0", old.StatusCode, 400)
		r.must(r.client.DropTable(r.ctx, rigTable))
		body, err := io.ReadAll(response.Body)
		_, _ = old.Body.Close(), response.Body.Close()
		last := body[strings.LastIndexByte(string(body), '\n')+1:]
		_, csvErr := csv.NewReader(strings.NewReader(string(last))).ReadAll()
		if response.StatusCode != http.StatusOK || err == nil || json.Valid(last) || csvErr == nil || !strings.Contains(string(last), "broke off") {
			t.Errorf("%s: status %d, error %v, and the last line is %.200q", format, response.StatusCode, err, last)
		}
		r.createTable()
	}
}

// B352.
func TestBugCSVEndsWithinAValueIfItsServerDies(t *testing.T) {
	r := newRig(t, local.Options{Servers: 1})
	var b api.Batch
	for i := range 40_000 { // More than the sockets hold.
		b.Add(fmt.Appendf(nil, "1%05d", i), api.Put("f", nil, 0, make([]byte, 200+i%7)))
	}
	r.must(r.client.Table(rigTable).Write(r.ctx, &b))
	request, err := http.NewRequestWithContext(r.ctx, http.MethodGet, "http://"+r.node("server-1").HTTP+rowsPath+"/rows?format=csv", nil)
	r.must(err)
	response, err := following.Do(request)
	r.must(err)
	defer func() { _ = response.Body.Close() }()
	time.Sleep(time.Second) // The reader is slow.
	r.kill("server-1")
	if body, err := io.ReadAll(response.Body); err == nil || !strings.HasSuffix(string(body), "\n") {
		t.Errorf("the answer ends in %q, with the error %v", body[max(len(body)-20, 0):], err)
	}
}

// B249.
func TestAMisspeltFamilyIsRefusedThoughAnotherHasCells(t *testing.T) {
	r := newRig(t, local.Options{Servers: 1})
	r.wantAnswer(r.ask(following, rowsPath+"/rows", rowLine("k", "v")), 200)
	for _, path := range []string{"/rows?", "/count?", "/latest?prefix=k&"} {
		r.wantAnswer(r.ask(following, rowsPath+path+"column=f:q&column=g:q", ""), 400, "no family")
	}
	r.must(r.client.AlterTable(r.ctx, rigTable, api.AddFamily("g", api.Rule{})))
	r.wantAnswer(r.ask(following, rowsPath+"/count?column=f:q&column=g:q", ""), 200, `{"rows":1}`)
}

// B250.
func TestHTTPRefusesACellThatAShortAgeLimitHasPassed(t *testing.T) {
	r := newRig(t, local.Options{Servers: 1})
	r.must(r.client.CreateTable(r.ctx, api.Schema{Name: "brief", Families: []api.Family{{Name: "f", Rule: api.Rule{MaxAge: 10 * time.Second}}}}))
	for age, status := range map[time.Duration]int{50 * time.Second: 400, 0: 200} {
		line := fmt.Sprintf(`{"key":"k","cells":[{"family":"f","timestamp":%q,"value":1}]}`, time.Now().Add(-age).Format(time.RFC3339))
		r.wantAnswer(r.ask(following, "/v1/tables/brief/rows", line), status)
	}
}
