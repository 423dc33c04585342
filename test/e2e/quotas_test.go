package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

// putWideRows writes rows of a KiB each, over all the tablets.
func (r *rig) putWideRows(table *api.Table, rows int) error {
	var batch api.Batch
	for i := range rows {
		batch.Add(fmt.Append(nil, i), api.Put("f", []byte("q"), 1, make([]byte, 1<<10)))
	}
	return table.Write(r.ctx, &batch)
}

// askWithToken is ask for a cluster with TLS. It fails unless the status is 200.
func (r *rig) askWithToken(c api.Credentials, path, body string) error {
	method := map[bool]string{true: http.MethodGet, false: http.MethodPost}[body == ""]
	request, err := http.NewRequestWithContext(r.ctx, method, "https://"+r.node("server-1").HTTP+path, strings.NewReader(body))
	r.must(err)
	request.Header.Set("Content-Type", "application/x-ndjson")
	request.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: c.TLS, DisableKeepAlives: true}}).Do(request)
	r.must(err)
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status %d: %s", response.StatusCode, text)
	}
	return err
}

func (r *rig) putByGateway(c api.Credentials, valueBytes int) error {
	set := &bigtablepb.Mutation_SetCell{FamilyName: "f", TimestampMicros: 1000, Value: make([]byte, valueBytes)}
	request := &bigtablepb.MutateRowRequest{
		TableName: "projects/p/instances/i/tables/" + rigTable, RowKey: []byte("1"),
		Mutations: []*bigtablepb.Mutation{{Mutation: &bigtablepb.Mutation_SetCell_{SetCell: set}}},
	}
	gateway := bigtablepb.NewBigtableClient(r.gatewayOf(r.node("server-1"), c))
	for {
		if _, err := gateway.MutateRow(r.ctx, request); grpcstatus.Code(err) != codes.Unavailable { // Which stock clients retry.
			return err
		}
	}
}

func TestEveryAPICountsAgainstATokensRate(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	r.must(r.putWideRows(r.client.Table(rigTable), 3000))
	server, mine := r.node("server-1").Addr, []string{rigTable}
	described, err := wire.Describe.Call(r.ctx, r.poolOf(r.AsNode()), server, &wire.TableName{Name: rigTable})
	r.must(err)
	var one block.Block
	one.Add(&cell.Cell{Row: []byte("1"), Family: []byte("f"), Kind: cell.Put, Timestamp: 1})
	native := func(c api.Credentials) *api.Table { return r.connectAs(c).Table(rigTable) }

	// At a byte a second, each of these leaves a debt that outlasts the test.
	for name, use := range map[string]func(api.Credentials) error{
		"write": func(c api.Credentials) error { return r.putWideRows(native(c), 1) },
		"read":  func(c api.Credentials) error { _, err := native(c).Get(r.ctx, []byte("2")); return err },
		"append": func(c api.Credentials) error {
			_, err := native(c).Append(r.ctx, []byte("3"), "f", []byte("q"), []byte("x"))
			return err
		},
		"bigtable": func(c api.Credentials) error { return r.putByGateway(c, 1<<10) },
		"http-write": func(c api.Credentials) error {
			return r.askWithToken(c, rowsPath+"/rows", rowLine("4", strings.Repeat("x", 1<<10)))
		},
		"http-count": func(c api.Credentials) error { return r.askWithToken(c, rowsPath+"/count?prefix=999", "") },
	} {
		c := r.token(name, api.Grants{Admin: mine, BytesPerSecond: 1})
		if err := use(c); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		pool := r.poolOf(c)
		_, err1 := wire.Reduce.Call(r.ctx, pool, server, &wire.ReduceRequest{Table: described.ID, Reduction: wire.CountRows, Ranges: []keys.Range{{End: []byte("!")}}})
		_, err2 := wire.RelayWrite.Call(r.ctx, pool, server, &wire.SharedWrite{Table: described.ID, Cells: one.Encode(nil, block.Raw), Shares: wire.Shares{{Entries: 1}}})
		for _, err := range []error{err1, err2} {
			if !errs.Is(err, errs.Busy) || !strings.Contains(err.Error(), "over its limit of 1 B a second") {
				t.Errorf("after a %s, the next call gave %v", name, err)
			}
		}
	}

	secret := tern(t, "token", "create", "slow", "--read", rigTable, "--rows-per-second", "1000", "--cluster", r.Dir).succeeds()
	contains(t, "the list", tern(t, "token", "list", "--cluster", r.Dir).succeeds(), "ROWS/S", " 1000 ")
	slow, err := r.Credentials()
	r.must(err)
	slow.Token = strings.TrimSpace(secret)
	rows, began := 0, time.Now()
	for _, err := range native(slow).Scan(r.ctx, api.All()) {
		r.must(err)
		rows++
	}
	// A second's rows are the burst, and the last answer has at most a tablet's.
	if took := time.Since(began); rows != 3000 || took < 1500*time.Millisecond {
		t.Errorf("at 1,000 rows a second, a scan gave %d of 3,000 rows in %v", rows, took)
	}
}

func TestAFullTableRefusesWritesUntilItHasRoom(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 2})
	owner := r.token("owner", api.Grants{Admin: []string{rigTable}})
	client := r.connectAs(owner)
	table := client.Table(rigTable)
	run := func(args ...string) string { return tern(t, append(args, "--cluster", r.Dir)...).succeeds() }
	run("table", "create", "other", "f", "--max-bytes", "1GiB")
	contains(t, "the description", run("table", "describe", "other"), "size limit is 1")
	r.must(r.putWideRows(table, 3000))
	r.must(r.client.Flush(r.ctx, rigTable))
	awaitAll := func(what string, want error) {
		t.Helper()
		for _, key := range []string{"1", "3", "5", "7", "9"} {
			eventually(t, what, func() bool { return errors.Is(table.Apply(r.ctx, []byte(key), api.Put("f", nil, 1, nil)), want) })
		}
	}

	run("settings", "--automatic=false")
	run("table", "alter", rigTable, "--max-bytes", "2KiB")
	awaitAll("the table is full", api.ErrPrecondition)
	_, err := table.Increment(r.ctx, []byte("1"), "f", []byte("n"), 1)
	for _, err := range []error{err, r.putByGateway(owner, 1), r.askWithToken(owner, rowsPath+"/rows", rowLine("1", "v"))} {
		contains(t, "a refusal", fmt.Sprint(err), "size limit is 2.0 KiB")
	}
	contains(t, "the status", run("status"), "table "+rigTable+" has reached its size limit")
	run("put", "other", "k", "f:q=v")
	r.must(table.Apply(r.ctx, []byte("1"), api.DeleteRow()))
	equal(t, "the length of a value", len(r.valueOf("2")), 1<<10)
	if err := client.AlterTable(r.ctx, rigTable, api.SetMaxBytes(0)); !errors.Is(err, api.ErrDenied) {
		t.Errorf("the table's own admin lifted its limit: %v", err)
	}
	if err := client.DropTable(r.ctx, rigTable); !errors.Is(err, api.ErrDenied) { // B275.
		t.Fatalf("the table's own admin dropped it, and its limit: %v", err)
	}
	if err := r.client.AlterTable(r.ctx, rigTable, api.SetMaxBytes(-1)); !errors.Is(err, api.ErrInvalid) {
		t.Errorf("a negative limit gave %v", err)
	}

	r.must(client.DropRows(r.ctx, rigTable, api.All()))
	awaitAll("dropping rows has made room", nil)
}

// inDebt reports whether the only server refuses a token's next call for its limit.
func (r *rig) inDebt(c api.Credentials) bool {
	server := r.node("server-1").Addr
	described, err := wire.Describe.Call(r.ctx, r.poolOf(r.AsNode()), server, &wire.TableName{Name: rigTable})
	r.must(err)
	_, err = wire.Reduce.Call(r.ctx, r.poolOf(c), server, &wire.ReduceRequest{Table: described.ID, Reduction: wire.CountRows, Ranges: []keys.Range{{End: []byte("!")}}})
	return err != nil && strings.Contains(err.Error(), "over its limit")
}

// B272, B273 and B313. A MiB is a debt of over eight minutes.
func TestATokenPaysForWhatItDidItself(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	grants, row := api.Grants{Admin: []string{rigTable}, BytesPerSecond: 2 << 10}, []byte("1")
	var batch api.Batch
	batch.Add(row, api.Put("f", nil, 1, make([]byte, 1<<20)))
	for i := range 2000 {
		batch.Add(fmt.Append(nil, "1-", i), api.Put("missing", nil, 1, nil))
	}
	first := r.token("acme", grants)
	if err := r.connectAs(first).Table(rigTable).Write(r.ctx, &batch); err == nil {
		t.Fatal("a family that is missing took cells")
	}
	equal(t, "a large row among refused ones is paid for", r.inDebt(first), true)

	r.must(r.client.RevokeToken(r.ctx, "acme"))
	second := r.token("acme", grants)
	if r.inDebt(second) {
		t.Fatal("a new token has the debt of an old one of its name")
	}
	_, err := r.connectAs(second).Table(rigTable).CheckAndMutate(r.ctx, row, api.Value([]byte("absent")), []api.Mutation{api.DeleteRow()}, nil)
	r.must(err)
	equal(t, "a predicate's search is paid for", r.inDebt(second), true)
}

// B315, and B313.
func TestACallThatRunsOutOfTimeNamesItsTokensLimit(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	grants := api.Grants{Admin: []string{rigTable}, BytesPerSecond: 1}
	c := r.token("acme", grants)
	table := r.connectAs(c).Table(rigTable)
	r.must(r.putWideRows(table, 1))
	var callers sync.WaitGroup
	try := func(what string, call func(context.Context) error) {
		for i := range 3 {
			callers.Go(func() {
				ctx, cancel := context.WithTimeout(r.ctx, 8*time.Second+time.Duration(i)*130*time.Millisecond)
				defer cancel()
				if err := call(ctx); !strings.Contains(fmt.Sprint(err), "is over its limit of 1 B a second") {
					t.Errorf("%s gave %v", what, err)
				}
			})
		}
	}
	try("a read", func(ctx context.Context) error { _, err := table.Get(ctx, []byte("1")); return err })
	try("a count", func(ctx context.Context) error { _, err := table.Count(ctx, api.Prefix([]byte("1"))); return err })
	try("an increment", func(ctx context.Context) error {
		_, err := table.Increment(ctx, []byte(rand.Text()), "f", nil, 1)
		return err
	})
	try("an HTTP write", func(context.Context) error { return r.askWithToken(c, rowsPath+"/rows", rowLine(rand.Text(), "v")) })
	callers.Wait()

	r.must(r.client.RevokeToken(r.ctx, "acme"))
	equal(t, "a new token of that name is in debt", r.inDebt(r.token("acme", grants)), false)
}

// B274.
func TestATablesSizeIsMeasuredAndNotGuessed(t *testing.T) {
	r := newRig(t, local.Options{Servers: 1})
	table := r.client.Table(rigTable)
	put := func(key string, value []byte) error { return table.Put(r.ctx, []byte(key), "f", nil, value) }
	for i := range 12 {
		r.must(put(fmt.Sprint("zeros", i), make([]byte, 1<<20)))
	}
	r.must(r.client.AlterTable(r.ctx, rigTable, api.SetMaxBytes(2<<20)))
	for range 30 {
		r.must(put("small", nil))
		time.Sleep(100 * time.Millisecond)
	}
	r.must(put("noise", noise(1, 3<<20)))
	eventually(t, "the table is full", func() bool { return errors.Is(put("noise-too", nil), api.ErrPrecondition) })
}

// B314. The client sends this batch in several requests.
func TestOneCallOfAnySizePassesATokensLimit(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	c := r.token("acme", api.Grants{Admin: []string{rigTable}, BytesPerSecond: 1})
	ctx, cancel := context.WithTimeout(r.ctx, 30*time.Second)
	defer cancel()
	var batch api.Batch
	for i := range 10 {
		batch.Add(fmt.Append(nil, i), api.Put("f", nil, 1, make([]byte, 1<<20)))
	}
	r.must(r.connectAs(c).Table(rigTable).Write(ctx, &batch))
	equal(t, "it is paid for", r.inDebt(c), true)
}
