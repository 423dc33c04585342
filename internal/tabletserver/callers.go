package tabletserver

import (
	"fmt"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/observe/slowlog"
	"github.com/terntables/tern/internal/observe/top"
	"github.com/terntables/tern/internal/rpc/wire"
)

// This file says whose work a call was, for tern top and for the slow log.

// maxHostBytes bounds what a gateway says of its caller.
const maxHostBytes = 64

// subject is what a call is about.
type subject struct {
	table  ids.Table
	ranges []keys.Range
	row    []byte
	cells  []byte
	filter *filter.Tree
	host   string // Of the gateway's caller.
}

func subjectOf(request any) (_ subject, ok bool) {
	switch r := request.(type) {
	case *wire.WriteRequest:
		return subject{table: r.Table, cells: r.Cells}, true
	case *wire.SharedWrite:
		return subject{table: r.Table, cells: r.Cells}, true
	case *wire.ReadRequest:
		return subject{table: r.Table, ranges: r.Ranges, filter: r.Filter, host: r.For}, true
	case *wire.ReduceRequest:
		return subject{table: r.Table, ranges: r.Ranges, filter: r.Filter}, true
	case *wire.CheckAndMutateRequest:
		return subject{table: r.Table, row: r.Row, filter: r.Predicate}, true
	case *wire.ModifyRequest:
		return subject{table: r.Table, row: r.Row}, true
	case *wire.PutIfAbsentRequest:
		return subject{table: r.Table, row: r.Row}, true
	}
	return subject{}, false
}

func (about *subject) hostOf(call *slowlog.Call) string {
	if about.host == "" {
		return call.Host
	}
	return about.host[:min(len(about.host), maxHostBytes)]
}

// countCall charges a relayed write at its relay, since its owner does not know the writer.
func (s *server) countCall(method string, call slowlog.Call, err error) {
	about, ok := subjectOf(call.Request)
	switch {
	case !ok:
		return
	case err != nil:
	case about.row != nil:
		call.Work = top.Work{Reads: 1, Writes: 1}
	case method == string(wire.RelayWrite):
		write := call.Request.(*wire.SharedWrite)
		for _, cells := range write.Entries {
			call.Work.Writes += float64(cells - 1)
		}
		for i := range write.Shares {
			call.Work.Writes += float64(write.Shares[i].Entries)
		}
	}
	if read, ok := call.Request.(*wire.ReadRequest); ok && read.ByKey && len(read.ForOthers) <= wire.MaxKeyedRows && call.Work.Reads > 0 {
		bytesEach := call.Work.ReadBytes / call.Work.Reads
		for host, rows := range read.ForOthers {
			reads := min(float64(max(rows, 0)), call.Work.Reads)
			share := top.Work{Reads: reads, ReadBytes: reads * bytesEach}
			call.Work.Reads, call.Work.ReadBytes = call.Work.Reads-share.Reads, call.Work.ReadBytes-share.ReadBytes
			s.callers.Add(top.Caller{Table: about.table, Token: call.Token, Host: (&subject{host: host}).hostOf(&call)}, share)
		}
	}
	if call.Work != (top.Work{}) {
		s.callers.Add(top.Caller{Table: about.table, Token: call.Token, Host: about.hostOf(&call)}, call.Work)
	}
}

// describeCall returns the attributes of a slow one.
func (s *server) describeCall(call slowlog.Call) []any {
	about, ok := subjectOf(call.Request)
	if !ok {
		return nil
	}
	name := fmt.Sprint("#", about.table)
	for _, t := range s.tables.All() {
		if t.ID == about.table {
			name = t.Name
		}
	}
	return about.describe(name, &call)
}

func (about *subject) describe(table string, call *slowlog.Call) []any {
	attrs := []any{"table", table}
	if span := about.keys(); span != "" {
		attrs = append(attrs, "keys", span)
	}
	if about.filter != nil {
		attrs = append(attrs, "filter", about.filter.Outline())
	}
	if call.Work.ReadBytes > 0 {
		attrs = append(attrs, "read_bytes", int64(call.Work.ReadBytes))
	}
	if call.Token != "" {
		attrs = append(attrs, "token", call.Token)
	}
	if attrs = append(attrs, "caller", about.hostOf(call)); about.host != "" {
		attrs = append(attrs, "gateway", call.Host)
	}
	return attrs
}

// keys describes the rows, from the lowest to the highest.
func (about *subject) keys() string {
	var cells block.Block
	switch n := len(about.ranges); {
	case about.row != nil:
		return keys.Quote(about.row)
	case n == 1:
		return about.ranges[0].String()
	case n > 1:
		return fmt.Sprintf("%d ranges, from %v to %v", n, about.ranges[0], about.ranges[n-1])
	case cells.OpenWrite(about.cells) != nil || cells.Load() != nil || cells.Len() == 0:
		return ""
	}
	low, high := string(cells.Row(0)), ""
	for i := range cells.Len() {
		row := string(cells.Row(i))
		low, high = min(low, row), max(high, row)
	}
	return fmt.Sprintf("%d cells, from %s to %s", cells.Len(), keys.Quote([]byte(low)), keys.Quote([]byte(high)))
}
