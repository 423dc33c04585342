package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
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

	run("settings", "--automatic=false") // A tablet that moves is counted nowhere for a moment.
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
	if err := r.client.AlterTable(r.ctx, rigTable, api.SetMaxBytes(-1)); !errors.Is(err, api.ErrInvalid) {
		t.Errorf("a negative limit gave %v", err)
	}

	r.must(client.DropRows(r.ctx, rigTable, api.All()))
	awaitAll("dropping rows has made room", nil)
}
