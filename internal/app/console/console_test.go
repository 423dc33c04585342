package console_test

import (
	crand "crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/console"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/master/monitor"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/observe/event"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/clustertest"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// site is a console on a web server of its own.
type site struct {
	*httptest.Server
	t    testing.TB
	pool *rpc.Pool
}

func newSite(t testing.TB, pool *rpc.Pool, addr string) site {
	mux := http.NewServeMux()
	console.Mount(mux, client.New(pool, []string{addr}), nil)
	s := site{httptest.NewServer(mux), t, pool}
	t.Cleanup(s.Close)
	return s
}

func (s site) get(path string) (code int, body string) {
	response, err := http.Get(s.URL + path)
	check(err)
	defer func() { _ = response.Body.Close() }()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

func ask[Reply any](s site, question string) (reply Reply) {
	s.t.Helper()
	code, body := s.get("/api/" + question)
	for timeout := time.Now().Add(time.Minute); code == http.StatusServiceUnavailable && time.Now().Before(timeout); {
		code, body = s.get("/api/" + question)
	}
	if code != http.StatusOK {
		s.t.Fatalf("%s: %d %s", question, code, body)
	}
	check(json.Unmarshal([]byte(body), &reply))
	return reply
}

// await asks until the reply is right.
func await[Reply any](s site, question, what string, right func(Reply) bool) {
	s.t.Helper()
	for timeout := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if reply := ask[Reply](s, question); right(reply) {
			return
		} else if time.Now().After(timeout) {
			s.t.Fatalf("%s never showed %s, but %s", question, what, must(json.Marshal(reply)))
		}
	}
}

// start returns a real cluster with a table t, and the console of its last master.
func start(t *testing.T, o clustertest.Options) (*clustertest.Cluster, *tern.Client, site) {
	t.Parallel()
	c, pool := clustertest.Start(t, o), rpc.NewPool(rpc.TCP{})
	t.Cleanup(pool.Close)
	admin := must(tern.Connect(t.Context(), c.Seeds()...))
	t.Cleanup(admin.Close)
	settings := must(admin.Settings(t.Context()))
	settings.Automatic = false
	check(admin.SetSettings(t.Context(), settings))
	must(client.New(pool, c.Seeds()).CreateTable(t.Context(), &wire.CreateTableRequest{Name: "t", Families: []schema.Change{{Op: schema.Create, Family: "f"}}}))
	s := newSite(t, pool, c.Masters[len(c.Masters)-1].Addr)
	await(s, "overview", "the table", func(o monitor.Overview) bool { return slices.Contains(o.TableNames, "t") })
	return c, admin, s
}

func TestEventsSayWhyAndOutliveTheirMaster(t *testing.T) {
	c, admin, s := start(t, clustertest.Options{Masters: 2, Servers: 4})
	ctx := t.Context()
	check(admin.Split(ctx, "t", []byte("m")))
	check(admin.Move(ctx, "t", []byte("m"), "server-1"))
	check(admin.Move(ctx, "t", []byte("m"), "server-2"))
	check(admin.Table("t").Put(ctx, []byte("m"), "f", nil, nil))
	c.Servers[1].Kill()
	c.Servers[2].Stop()

	settings := must(admin.Settings(ctx))
	settings.Automatic, settings.TabletBytes = true, 64<<10
	check(admin.SetSettings(ctx, settings))
	for i := range 40 {
		value := make([]byte, 8<<10)
		_, _ = crand.Read(value)
		check(admin.Table("t").Put(ctx, fmt.Appendf(nil, "a%03d", i), "f", nil, value))
	}

	tells := func(events []event.Event) bool {
		var story string
		for _, e := range events {
			story += fmt.Sprintln(e.Kind, e.Table, e.Keys, e.Facts, e.Why)
		}
		return !slices.ContainsFunc([]string{
			`split t \[ \] pieces 2 an administrator asked`,
			`move t \[m \] from server-1 · to server-2 an administrator asked`,
			`fence .* server server-2 .* its process is gone`,
			`fence .* server server-3 .* it was told to stop`,
			`recovery .* server-2 was fenced`,
			`split t \[ m\] pieces \d+ it held .* and the limit is 64 KiB`, // A server's own, which knows no table by name.
		}, func(line string) bool { return !regexp.MustCompile(line).MatchString(story) })
	}
	await(s, "events", "the whole story", func(page monitor.Events) bool { return tells(page.Events) })
	await(s, "overview", "only the crash as needing a person", func(o monitor.Overview) bool {
		return len(o.Needs) == 1 && strings.HasPrefix(o.Needs[0], "server-2 died")
	})
	await(s, "overview", "that the story is stored", func(monitor.Overview) bool { return tells(must(c.Registry.Events(ctx))) })

	leader := must(admin.Status(ctx)).Leader
	first := slices.IndexFunc(c.Masters, func(n *clustertest.Node) bool { return n.Name == leader })
	c.Masters[first].Kill()
	s = newSite(t, s.pool, c.Masters[1-first].Addr)
	await(s, "events", "the same story, once, from the next master", func(page monitor.Events) bool {
		joins := len(ask[monitor.Events](s, "events?kind=server").Events)
		return tells(page.Events) && page.Counts["master"] >= 2 && joins >= 2 && joins <= 4
	})
}

func TestTrafficShowsInRatesHeatAndTablets(t *testing.T) {
	_, admin, s := start(t, clustertest.Options{})
	ctx, table := t.Context(), admin.Table("t")
	for i := range 30 {
		check(admin.Split(ctx, "t", fmt.Appendf(nil, "k%02d", i)))
	}
	check(admin.Move(ctx, "t", []byte("k07"), "server-3"))
	traffic := func() {
		for range 20 {
			check(table.Put(ctx, []byte("k07\xff"), "f", nil, nil))
			must(table.Get(ctx, []byte("k07\xff")))
		}
	}
	await(s, "overview", "rates and times", func(o monitor.Overview) bool {
		traffic()
		now := o.Past[len(o.Past)-1]
		return now.WritesPerS > 0 && now.ReadsPerS > 0 && now.WriteP50 > 0 && now.ReadP99 >= now.ReadP50 && now.ReadP50 > 0
	})
	await(s, "heat?table=t", "every tablet, and one warm", func(h monitor.Heat) bool {
		traffic()
		latest := h.Columns[len(h.Columns)-1]
		warm := slices.DeleteFunc(slices.Clone(latest), func(p [5]int) bool { return p[3] == 0 })
		return len(latest) == 31 && len(warm) == 1 && h.Rows[warm[0][0]] == monitor.Place{Table: "t", Key: "k07"} && h.Servers[warm[0][4]] == "server-3"
	})

	check(admin.Flush(ctx, "t"))
	first := ask[monitor.Tablets](s, `tablets?table=t&key=k07\xff`).Tablets[0]
	if first.Start != "k07" || first.End != "k08" || first.Server != "server-3" || len(first.Slices) != 1 || first.Condition == nil || first.Condition.Depth != 1 {
		t.Errorf("the tablet is %+v", first)
	}
	if n := len(ask[monitor.Tablets](s, "tablets?table=t").Tablets); n != 25 {
		t.Errorf("a page has %d tablets", n)
	}
}

type page struct {
	Rows []struct {
		Key   string
		Cells []struct {
			Column, Value string
			Bytes         int
		}
		More bool
	}
	Next string
}

func TestPagesOfRowsAreSmallAndMissNothing(t *testing.T) {
	_, admin, s := start(t, clustertest.Options{})
	ctx, table := t.Context(), admin.Table("t")
	var want []string
	for i := range 120 {
		key, value := fmt.Appendf(nil, "r%03d&<\\\x00\xff", i), []byte("\u202e")
		if i%60 < 4 {
			value = make([]byte, 5<<20)
		}
		check(table.Put(ctx, key, "f", nil, value))
		want = append(want, fmt.Sprintf(`r%03d&<\x5c\x00\xff`, i))
	}
	for i := range 30 {
		check(table.Put(ctx, []byte("wide"), "f", []byte{byte(i)}, nil))
	}

	var got []string
	for p, pages := (page{Next: "r"}), 0; p.Next != ""; pages++ {
		p = ask[page](s, "rows?table=t&prefix=r&start="+url.QueryEscape(p.Next))
		if len(p.Rows) > 50 || pages == 0 && len(p.Rows) != 4 {
			t.Errorf("page %d has %d rows", pages, len(p.Rows))
		}
		for _, row := range p.Rows {
			got = append(got, row.Key)
			if c := row.Cells[0]; c.Value != `\xe2\x80\xae` && (c.Bytes != 5<<20 || c.Value != strings.Repeat(`\x00`, 256)+"…") {
				t.Errorf("row %s shows %.100q", row.Key, c.Value)
			}
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("the pages have the rows %q", got)
	}
	if p := ask[page](s, "rows?table=t&start=r118&end=r119"); len(p.Rows) != 1 || p.Next != "" {
		t.Errorf("a range of one row gives %+v", p)
	}
	if p := ask[page](s, "rows?table=t&start=z&end=a"); len(p.Rows) != 0 {
		t.Errorf("an inverted range gives %+v", p)
	}
	if wide := ask[page](s, "rows?table=t&prefix=w").Rows[0]; len(wide.Cells) != 20 || !wide.More {
		t.Errorf("a wide row gives %+v", wide)
	}
}

func TestBadQuestionsAreRefused(t *testing.T) {
	_, _, s := start(t, clustertest.Options{})
	for _, question := range []string{
		"heat?scale=-1", "overview?scale=3", "overview?scale=x", "heat?table=none", "events?before=x", "tablets", `tablets?table=t&key=\xz`,
		"rows?table=none", "rows?table=(catalog)", `rows?table=t&prefix=\x`,
	} {
		if code, body := s.get("/api/" + question); code != http.StatusBadRequest {
			t.Errorf("%s: %d %s", question, code, body)
		}
	}
	request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, s.URL+"/api/rows?table=t", nil))
	request.Host = "rebound.example"
	response, err := http.DefaultClient.Do(request)
	check(err)
	if check(response.Body.Close()); response.StatusCode != http.StatusForbidden {
		t.Errorf("a strange host's name is answered with %s", response.Status)
	}
}
