package clustertest_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/cluster/reassigned"
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/storerpc"
	"github.com/terntables/tern/internal/tabletserver/relay"
	"github.com/terntables/tern/test/clustertest"
)

func second[T any](_ T, err error) error { return err }

func TestBadInputIsRefusedHelpfullyAndWritesNothing(t *testing.T) {
	r := start(t, clustertest.Options{})
	ctx, c, table, row := r.ctx, r.client, r.create("t"), key(1)
	good, long := tern.Put("f", nil, 0, nil), bytes.Repeat([]byte{'k'}, 2*cell.MaxRowKeyBytes)
	scan := func(table *tern.Table, rows tern.RowSet, options ...tern.ReadOption) error {
		for _, err := range table.Scan(ctx, rows, options...) {
			return err
		}
		return nil
	}
	vast := tern.Rule{Union: slices.Repeat([]tern.Rule{{MaxVersions: 1}}, 10_000)}
	for name, bad := range map[string]struct {
		err, is error
		says    string
	}{
		"write to no table":      {c.Table("nope").Apply(ctx, row, good), tern.ErrNotFound, "create it"},
		"scan of no table":       {scan(c.Table("nope"), tern.All()), tern.ErrNotFound, "create it"},
		"drop of no table":       {c.DropTable(ctx, "nope"), tern.ErrNotFound, "nope"},
		"no family":              {table.Apply(ctx, row, good, tern.Put("g", nil, 0, nil)), tern.ErrNotFound, "[f]"},
		"no family to count in":  {second(table.Increment(ctx, row, "g", nil, 1)), tern.ErrNotFound, "[f]"},
		"no family in a branch":  {second(table.CheckAndMutate(ctx, row, tern.Filter{}, []tern.Mutation{tern.DeleteFamily("g")}, []tern.Mutation{good})), tern.ErrNotFound, "[f]"},
		"empty key":              {table.Apply(ctx, nil, good), tern.ErrInvalid, "empty"},
		"long key":               {table.Apply(ctx, long, good), tern.ErrInvalid, "4096"},
		"long key to count in":   {second(table.Increment(ctx, long, "f", nil, 1)), tern.ErrInvalid, "4096"},
		"long qualifier":         {table.Apply(ctx, row, good, tern.Put("f", make([]byte, cell.MaxQualifierBytes+1), 0, nil)), tern.ErrInvalid, "shorten"},
		"large value":            {table.Apply(ctx, row, good, tern.Put("f", nil, 1, make([]byte, cell.MaxValueBytes+1))), tern.ErrInvalid, "cut it"},
		"negative timestamp":     {table.Apply(ctx, row, good, tern.Put("f", nil, -2, nil)), tern.ErrInvalid, "timestamp"},
		"inverted times":         {table.Apply(ctx, row, good, tern.DeleteVersions("f", nil, 5, 2)), tern.ErrInvalid, "time range"},
		"inverted scan":          {scan(table, tern.Range(key(2), key(1))), tern.ErrInvalid, "start"},
		"inverted drop":          {c.DropRows(ctx, "t", tern.Range(key(2), key(1))), tern.ErrInvalid, "start"},
		"long bound of a drop":   {c.DropRows(ctx, "t", tern.Range(long, nil)), tern.ErrInvalid, "shorten"},
		"bad pattern":            {scan(table, tern.All(), tern.Where(tern.KeyMatches("("))), tern.ErrInvalid, "("},
		"bad table name":         {c.CreateTable(ctx, tern.Schema{Name: "a/b"}), tern.ErrInvalid, "letters"},
		"table twice":            {c.CreateTable(ctx, tern.Schema{Name: "t"}), tern.ErrExists, "another name"},
		"long cut":               {c.CreateTable(ctx, tern.Schema{Name: "u"}, long), tern.ErrInvalid, "shorten"},
		"vast rule":              {c.AlterTable(ctx, "t", tern.SetRule("f", vast)), tern.ErrInvalid, "parts"},
		"half an alteration":     {c.AlterTable(ctx, "t", tern.DropFamily("f"), tern.DropFamily("g")), tern.ErrNotFound, `"g"`},
		"split at the empty key": {c.Split(ctx, "t", nil), tern.ErrInvalid, "empty"},
		"merge of the last":      {c.Merge(ctx, "t", row), tern.ErrInvalid, "neighbour"},
		"move to no server":      {c.Move(ctx, "t", row, "nope"), tern.ErrNotFound, "choose from"},
	} {
		if !errors.Is(bad.err, bad.is) || !errors.Is(bad.err, tern.ErrRefused) || !strings.Contains(bad.err.Error(), bad.says) {
			t.Errorf("%s: got %.300v; want %v, saying %q", name, bad.err, bad.is, bad.says)
		}
	}
	if n := r.count(table); n != 0 {
		t.Errorf("%d rows were written", n)
	}
	r.must(table.Apply(ctx, row, good))
}

// Each of these deletes has another put before it, and together they are more than a block can hold.
func TestNoRecordIsLoggedThatCannotBeReplayed(t *testing.T) {
	r := start(t, clustertest.Options{Servers: 2})
	r.must(r.client.CreateTable(r.ctx, tern.Schema{Name: "t", Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxVersions: 1}}}}))
	table := r.client.Table("t")
	r.must(table.Put(r.ctx, key(0), "f", nil, nil))
	deletes := slices.Repeat([]tern.Mutation{tern.DeleteVersions("f", make([]byte, cell.MaxQualifierBytes), 1, 2)}, 10_000)
	if err := table.Apply(r.ctx, key(1), deletes...); !errors.Is(err, tern.ErrInvalid) {
		t.Errorf("the write gave %v", err)
	}
	r.kill(r.owner("t"))
	if n := r.count(table); n != 1 {
		t.Errorf("%d rows were recovered", n)
	}
}

// A write is admitted by its decoded size, and a record that is too long ends the log.
func TestPaddingInABlockIsNotLogged(t *testing.T) {
	const padding = 1 << 20
	r := start(t, clustertest.Options{Servers: 1})
	table := r.create("t")
	r.owner("t")
	at := r.rows(r.catalog(), "t")[0].Location
	plain := blocktest.Block([]cell.Cell{{Row: key(1), Family: []byte("f"), Kind: cell.Put}}).Encode(nil, block.Raw)
	// Its empty value becomes a frame that zstd skips: see docs/formats/block.md.
	frame := append(binary.LittleEndian.AppendUint32([]byte("\x50\x2a\x4d\x18"), padding), make([]byte, padding)...)
	padded := append(binary.AppendUvarint(append(plain[:len(plain)-5], 2), uint64(len(frame))), frame...)
	padded = binary.LittleEndian.AppendUint32(padded, crc32.Checksum(padded, crc32.MakeTable(crc32.Castagnoli)))
	r.must(second(wire.Write.Call(r.ctx, r.pool, at.Owner.Addr, &wire.WriteRequest{Table: at.Table, Cells: padded})))
	if n := r.count(table); n != 1 {
		t.Fatalf("%d rows were written", n)
	}
	for _, n := range r.Stores.Nodes {
		n.Disk.Damage(func(name string, data []byte) []byte {
			if len(data) >= padding {
				t.Errorf("%s on %s has %d bytes", name, n.Name, len(data))
			}
			return data
		})
	}
}

// sendRaw makes a call of any kind, and returns the error in its first answer.
func (r *rig) sendRaw(addr, method string, request []byte) error {
	ctx, cancel := context.WithTimeout(r.ctx, 2*time.Second)
	defer cancel()
	return r.sendRawUnder(ctx, addr, method, request)
}

func (r *rig) sendRawUnder(ctx context.Context, addr, method string, request []byte) error {
	call, err := rpc.Stream[verbatim](method).Open(ctx, r.pool, addr, new(verbatim(request)))
	if err != nil {
		return err
	}
	defer call.Close()
	return second(call.Recv())
}

// verbatim is a request that is sent as it is.
type verbatim = cbor.RawMessage

func to[Request any](at wire.Location, request Request) control.For[Request] {
	return control.For[Request]{Incarnation: at.Owner.Incarnation, Request: request}
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	onFakeClock(t, clustertest.Options{Servers: 1}, func(t *testing.T, r *rig) {
		table := r.create("t")
		at := r.rows(r.catalog(), "t")[0].Location
		put := func(row []byte) cell.Cell { return cell.Cell{Row: row, Family: []byte("f"), Kind: cell.Put} }
		cells := blocktest.Block([]cell.Cell{put(key(1)), put(key(2))}).Encode(nil, block.Fast)
		opening := func(edit func(*catalog.Row)) any {
			var row catalog.Row
			row.Table, row.Version = at.Table+1, 1
			edit(&row)
			return to(at, control.OpenRequest{Tables: []schema.Table{{ID: row.Table, Version: 2}}, Rows: []catalog.Row{row}})
		}
		swapping := func(key, stored []byte) any {
			return []catalog.Change{{Edits: []catalog.Edit{{Key: key, Stored: stored}}}}
		}
		for name, bad := range map[string]struct {
			method  string
			request any
		}{
			"cells cut short":      {string(wire.Write), wire.WriteRequest{Table: at.Table, Cells: cells[:len(cells)-1]}},
			"too few entries":      {string(wire.Write), wire.WriteRequest{Table: at.Table, Cells: cells, Entries: []int{1}}},
			"too many entries":     {string(wire.Write), wire.WriteRequest{Table: at.Table, Cells: cells, Entries: []int{1, math.MaxInt}}},
			"negative entry":       {string(wire.Write), wire.WriteRequest{Table: at.Table, Cells: cells, Entries: []int{-1, 3}}},
			"lowest entry":         {string(wire.Write), wire.WriteRequest{Table: at.Table, Cells: cells, Entries: []int{math.MinInt, 2}}},
			"huge left-out entry":  {string(wire.Write), wire.WriteRequest{Table: at.Table, Cells: cells, Entries: []int{1, -math.MaxInt}}},
			"empty entry":          {string(wire.Write), wire.WriteRequest{Table: at.Table, Cells: cells, Entries: []int{-1, 0, 1}}},
			"too few, left out":    {string(wire.Write), wire.WriteRequest{Table: at.Table, Cells: cells, Entries: []int{-1}}},
			"no shares":            {string(wire.RelayWrite), wire.SharedWrite{Table: at.Table, Cells: cells}},
			"empty share":          {string(wire.RelayWrite), wire.SharedWrite{Table: at.Table, Cells: cells, Shares: wire.Shares{{Entries: 2}, {}}}},
			"too large a share":    {string(wire.RelayWrite), wire.SharedWrite{Table: at.Table, Cells: cells, Shares: wire.Shares{{Entries: 3}}}},
			"left out of a share":  {string(wire.RelayWrite), wire.SharedWrite{Table: at.Table, Cells: cells, Entries: []int{-1, 3}, Shares: wire.Shares{{Entries: 2}}}},
			"half a delivery":      {string(relay.Deliver), map[int]any{4: []byte{1, 2, 3}}},
			"write to the catalog": {string(wire.Write), wire.WriteRequest{Table: ids.Catalog, Cells: cells}},
			"unknown kind":         {string(wire.CheckAndMutate), wire.CheckAndMutateRequest{Table: at.Table, Row: key(1), Else: []cell.Cell{put(nil), {Family: []byte("f"), Kind: 9}}}},
			"no steps":             {string(wire.Modify), wire.ModifyRequest{Table: at.Table, Row: key(1)}},
			"no puts":              {string(wire.PutIfAbsent), wire.PutIfAbsentRequest{Table: at.Table, Row: key(1)}},
			"a delete if absent":   {string(wire.PutIfAbsent), wire.PutIfAbsentRequest{Table: at.Table, Row: key(1), Puts: []cell.Cell{{Kind: cell.DeleteRow}}}},
			"no ranges":            {string(wire.Read), wire.ReadRequest{Table: at.Table}},
			"ranges out of order":  {string(wire.Read), wire.ReadRequest{Table: at.Table, Ranges: keys.Set{keys.Single(key(2)), keys.Single(key(1))}}},
			"order for nothing":    {string(control.Do), to(at, control.Order{})},
			"open of nothing":      {string(control.Open), to(at, control.OpenRequest{})},
			"open of no row":       {string(control.Open), opening(func(row *catalog.Row) { row.Table, row.Version = row.Table+1, 0 })},
			"open of a lost era":   {string(control.Open), opening(func(row *catalog.Row) { row.Contents = tablet.Contents{RuleVersion: 3, Slices: []tablet.Slice{{}}} })},
			"swap of nothing":      {string(catalog.Swap), []catalog.Change{{}}},
			"swap for rubbish":     {string(catalog.Swap), swapping(wire.CatalogKey(at.Table, key(1)), []byte("rubbish"))},
			"swap under a bad key": {string(catalog.Swap), swapping(make([]byte, 1<<17), new(catalog.Row).Encode())},
		} {
			if err := r.sendRaw(at.Owner.Addr, bad.method, codec.Marshal(bad.request)); !errs.Is(err, errs.Invalid) {
				t.Errorf("%s: got %.200v, want a refusal", name, err)
			}
		}
		reply, err := wire.Write.Call(r.ctx, r.pool, at.Owner.Addr, &wire.WriteRequest{Table: at.Table, Cells: cells, Entries: []int{2}})
		if err != nil || len(reply.Failures) != 1 {
			t.Errorf("an entry of two rows got %v, %v", reply, err)
		}
		for _, sizes := range [][]int{{-2}, {-1, -1}} {
			reply, err := wire.Write.Call(r.ctx, r.pool, at.Owner.Addr, &wire.WriteRequest{Table: at.Table, Cells: cells, Entries: sizes})
			if err != nil || len(reply.Failures) != 1 || len(reply.Failures[0].Entries) != len(sizes) {
				t.Errorf("the left-out entries %v got %v, %v", sizes, reply, err)
			}
		}
		if n := r.count(table); n != 0 {
			t.Errorf("%d rows were written", n)
		}
		r.sound()
	})
}

// Such a ticket would stay with the tablet, and keep out every later drop.
func TestADropWithATicketThatWasNeverIssuedIsRefused(t *testing.T) {
	r := start(t, clustertest.Options{Servers: 1})
	r.create("t")
	_, err := wire.DropRows.Call(r.ctx, r.pool, r.Masters[0].Addr, &wire.DropRowsRequest{Name: "t", Rows: keys.Set{{}}, Ticket: 1 << 60})
	if !errs.Is(err, errs.Invalid) {
		t.Errorf("got %v", err)
	}
	_, err = wire.DropRows.Call(r.ctx, r.pool, r.Masters[0].Addr, &wire.DropRowsRequest{Name: "t", Rows: keys.Set{{}}}) // Without a ticket.
	r.must(err)
	if row := r.rows(r.catalog(), "t")[0]; row.Ticket == 0 || row.Ticket == 1<<60 {
		t.Errorf("the tablet has ticket %d", row.Ticket)
	}
}

// samples returns sound requests about the table "target", by method.
func (r *rig) samples() map[string]any {
	row := r.rows(r.catalog(), "target")[0]
	at, name := row.Location, wire.TableName{Name: "target"}
	put := cell.Cell{Row: key(1), Family: []byte("f"), Kind: cell.Put}
	shared := wire.SharedWrite{Table: at.Table, Cells: blocktest.Block([]cell.Cell{put}).Encode(nil, block.Fast), Entries: []int{1}, Shares: wire.Shares{{Entries: 1}}}
	definition := schema.Table{ID: at.Table, Version: 1}
	plan := &replay.Plan{ID: "p", Workers: []string{at.Owner.Addr}, Assignments: []replay.Assignment{{Table: at.Table}}}
	one := wire.TabletRequest{Name: "target", Key: key(3), Server: at.Owner.Name}
	changes := []schema.Change{{Op: schema.Create, Family: "g", Rule: schema.Rule{Union: []schema.Rule{{MaxVersions: 1}}}}}
	return map[string]any{
		string(wire.GetDirectory): rpc.None{}, string(wire.ListTables): rpc.None{}, string(wire.GetStatus): rpc.None{}, string(wire.Check): rpc.None{},
		string(wire.Describe): name, string(wire.Flush): name, string(wire.Compact): name, string(wire.DropTable): wire.TableName{Name: "other"},
		string(wire.Split): one, string(wire.Move): one, string(wire.Merge): one,
		string(wire.CreateTable):    wire.CreateTableRequest{Name: "other", Families: changes, Cuts: wire.Cuts{}.Append(cuts(3, 1)...)},
		string(wire.AlterTable):     wire.AlterTableRequest{Name: "target", Changes: changes},
		string(wire.DropRows):       wire.DropRowsRequest{Name: "target", Rows: keys.Set{keys.Single(key(1))}},
		string(wire.Locate):         wire.LocateRequest{Table: at.Table, Key: key(1), Before: true, Ahead: 2},
		string(wire.Forward):        at,
		string(wire.Reassigned):     wire.ReassignedRequest{Table: at.Table, Next: 1},
		string(reassigned.Fetch):    reassigned.Request{Next: 1, Departed: []string{at.Owner.Addr}},
		string(wire.Unflushed):      wire.UnflushedRequest{Table: at.Table},
		string(wire.CheckHistory):   wire.Seen{Cluster: "c", Timeline: 1, Revision: 1},
		string(wire.Write):          wire.WriteRequest{Table: at.Table, Cells: blocktest.Block([]cell.Cell{put}).Encode(nil, block.Fast), Entries: []int{1}},
		string(wire.RelayWrite):     shared,
		string(relay.Deliver):       shared,
		string(wire.CheckAndMutate): wire.CheckAndMutateRequest{Table: at.Table, Row: key(1), Then: []cell.Cell{put}},
		string(wire.Modify):         wire.ModifyRequest{Table: at.Table, Row: key(1), Steps: []wire.Step{{Family: put.Family, Increment: new(int64(1))}}},
		string(wire.PutIfAbsent):    wire.PutIfAbsentRequest{Table: at.Table, Row: key(1), Puts: []cell.Cell{put}},
		string(wire.Read):           wire.ReadRequest{Table: at.Table, Ranges: keys.Set{keys.Prefix([]byte("0"))}, Reverse: true, Limit: 1},
		string(catalog.List):        catalog.ListRequest{Table: at.Table, Skip: catalog.Skip{Owners: []ids.Incarnation{1}}},
		string(catalog.Swap):        []catalog.Change{{Table: at.Table, Edits: []catalog.Edit{{Key: row.Key(), Expect: 1 << 40, Stored: row.Encode()}}}},
		string(control.Poll):        to(at, control.PollRequest{}),
		string(control.Writing):     to(at, rpc.None{}),
		string(control.Prepare):     to(at, at),
		string(control.ExpireLog):   to(at, rpc.None{}),
		string(control.Close):       to(at, rpc.None{}),
		string(control.InUse):       to(at, storerpc.NewFilter(1)),
		string(control.LogRows):     to(at, rpc.None{}),
		string(control.Held):        to(at, []keys.Range{{}}),
		string(control.Discard):     to(at, ids.Table(1<<40)),
		string(control.Do):          to(at, control.Order{Verb: control.Split, Tablets: []wire.Location{at}, Keys: cuts(3, 1)}),
		string(control.Open):        to(at, control.OpenRequest{Tables: []schema.Table{definition}, Rows: []catalog.Row{row}, Plan: plan}),
		string(replay.Fetch):        replay.Request{Plan: "p", Segment: 1},
		string(replay.Attend):       replay.Request{Plan: "p"},
	}
}

func TestNoMangledRequestHarmsANode(t *testing.T) {
	r := start(t, clustertest.Options{Servers: 1})
	r.create("target", key(5))
	random := testkit.Rand(t)
	at, requests := r.rows(r.catalog(), "target")[0].Location, r.samples()
	var running sync.WaitGroup
	for _, method := range slices.Sorted(maps.Keys(requests)) {
		mangled := [][]byte{{0xf6}, {0xa0}, {0x80}, {0x20}, {0x81, 0xf6}, {0x81, 0xa0}} // null, {}, [], -1, [null], [{}]
		for range 40 {
			request := codec.Marshal(requests[method])
			request[random.IntN(len(request))] ^= 1 << random.IntN(8)
			if second(cbor.Marshal(verbatim(request))) == nil {
				mangled = append(mangled, request)
			}
		}
		for _, request := range mangled {
			for _, addr := range []string{at.Owner.Addr, r.Masters[0].Addr} {
				running.Go(func() { _ = r.sendRaw(addr, method, request) })
			}
		}
	}
	running.Wait()
	load := r.newLedger("after", 2)
	load.write(10)
	load.verify()
}

// B142. The master's own polls replace this one, so it is sent for several of the server's looks at its tablets.
func TestBugAPollWithoutATabletSizeCrashesTheServer(t *testing.T) {
	r := start(t, clustertest.Options{Servers: 1})
	load := r.newLedger("t", 1)
	load.write(100)
	at := r.rows(r.catalog(), "t")[0].Location
	poll := to(at, control.PollRequest{Settings: wire.Settings{Automatic: true}})
	for end := time.Now().Add(time.Second); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		r.must(second(control.Poll.Call(r.ctx, r.pool, at.Owner.Addr, &poll)))
	}
	load.write(10)
	load.verify()
}
