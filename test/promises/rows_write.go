package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc/status"

	"github.com/terntables/tern"
)

func newWrite(row, via string) *op {
	o := &op{Row: row, Via: via, ID: serial.Add(1)}
	for i := range 1 + rand.IntN(3) {
		m := mutation{Verb: "put", cell: cell{pick("all", "few"), pick("a", "b"), 1 + rand.Int64N(4), fmt.Sprint("w", o.ID, ".", i)}}
		switch n := rand.IntN(40); {
		case via == "Write of puts" || via == "HTTP": // Relays and the HTTP API take nothing else.
		case n < 8:
			m.Verb, m.cell = "add", cell{pick("sum", "sum", "min", "max"), "a", 1 + rand.Int64N(2), fmt.Sprint(rand.IntN(2e6) - 1e6)}
		case n < 15:
			m.Verb, m.Value = pick("versions", "versions", "versions", "column", "column", "family", "row"), ""
			m.Family, m.Until = pick("all", "all", "few", "few", "sum", "min", "max"), m.Time+1+rand.Int64N(2)
		}
		o.Mutations = append(o.Mutations, m)
	}
	return o
}

func (o *op) native() (out []tern.Mutation) {
	for _, m := range o.Mutations {
		column, ts := []byte(m.Column), tern.Timestamp(m.Time*1000)
		switch n, _ := strconv.ParseInt(m.Value, 10, 64); m.Verb {
		case "put":
			out = append(out, tern.Put(m.Family, column, ts, valueOf(m.Value)))
		case "add":
			out = append(out, tern.Add(m.Family, column, ts, n))
		case "versions":
			out = append(out, tern.DeleteVersions(m.Family, column, ts, tern.Timestamp(m.Until*1000)))
		case "column":
			out = append(out, tern.DeleteColumn(m.Family, column))
		case "family":
			out = append(out, tern.DeleteFamily(m.Family))
		case "row":
			out = append(out, tern.DeleteRow())
		}
	}
	return out
}

func (o *op) entry() *pb.MutateRowsRequest_Entry {
	entry := &pb.MutateRowsRequest_Entry{RowKey: []byte(o.Row)}
	for _, m := range o.Mutations {
		out, column := &pb.Mutation{}, []byte(m.Column)
		switch m.Verb {
		case "put":
			out.Mutation = &pb.Mutation_SetCell_{SetCell: &pb.Mutation_SetCell{FamilyName: m.Family, ColumnQualifier: column, TimestampMicros: m.Time * 1000, Value: valueOf(m.Value)}}
		case "add":
			n, _ := strconv.ParseInt(m.Value, 10, 64)
			out.Mutation = &pb.Mutation_AddToCell_{AddToCell: &pb.Mutation_AddToCell{FamilyName: m.Family, ColumnQualifier: &pb.Value{Kind: &pb.Value_RawValue{RawValue: column}},
				Timestamp: &pb.Value{Kind: &pb.Value_RawTimestampMicros{RawTimestampMicros: m.Time * 1000}}, Input: &pb.Value{Kind: &pb.Value_IntValue{IntValue: n}}}}
		case "versions", "column":
			delete := &pb.Mutation_DeleteFromColumn{FamilyName: m.Family, ColumnQualifier: column}
			if m.Verb == "versions" {
				delete.TimeRange = &pb.TimestampRange{StartTimestampMicros: m.Time * 1000, EndTimestampMicros: m.Until * 1000}
			}
			out.Mutation = &pb.Mutation_DeleteFromColumn_{DeleteFromColumn: delete}
		case "family":
			out.Mutation = &pb.Mutation_DeleteFromFamily_{DeleteFromFamily: &pb.Mutation_DeleteFromFamily{FamilyName: m.Family}}
		case "row":
			out.Mutation = &pb.Mutation_DeleteFromRow_{DeleteFromRow: &pb.Mutation_DeleteFromRow{}}
		}
		entry.Mutations = append(entry.Mutations, out)
	}
	return entry
}

func (g group) write() {
	via := pick("Apply", "Apply", "Apply", "CheckAndMutate", "Write", "BulkWriter", "MutateRows", "Write of puts", "MutateRow", "HTTP")
	limit, table := someLimit(), anyClient().Table(rowsTable)
	ops := []*op{newWrite(pick(g...), via)}
	for via != "Apply" && via != "CheckAndMutate" && len(ops) < 6 && rand.IntN(4) > 0 {
		ops = append(ops, newWrite(pick(g...), via))
	}
	var condition tern.Filter
	if via == "CheckAndMutate" {
		ops[0].Filter, condition = newFilter(1)
	}
	errs, began := make([]error, len(ops)), now()
	defer sending(ops)()
	_ = call(via, limit, func(ctx context.Context) error {
		switch row := []byte(ops[0].Row); via {
		case "Apply":
			errs[0] = table.Apply(ctx, row, ops[0].native()...)
		case "CheckAndMutate":
			ops[0].Matched, errs[0] = table.CheckAndMutate(ctx, row, condition, ops[0].native(), nil)
		case "HTTP":
			copy(errs, anyServer().postPuts(ctx, rowsTable, ops...))
		case "MutateRow":
			mutateEachRow(ctx, ops, errs)
		case "Write", "Write of puts":
			writeBatch(ctx, table, ops, errs)
		case "BulkWriter":
			writeInBulk(ctx, table, ops, errs)
		case "MutateRows":
			mutateRows(ctx, rowsPath, ops, errs)
		}
		return nil
	})
	ended, last := now(), map[string]*op{}
	native := !strings.HasPrefix(via, "MutateRow") && via != "HTTP"
	for i, o := range ops {
		o.Began, o.Ended, o.Fate, o.Err = began, ended, fateOf(via, errs[i]), text(errs[i])
		if o.Fate == acked && native { // The other APIs promise no order of entries.
			if before := last[o.Row]; before != nil {
				before.Leads, o.After = true, before.ID
				count("writes that follow another in a batch", 20)
			}
			last[o.Row] = o
		}
		if o.Fate != acked && limit == patience && native && tern.RetryAfter(errs[i]) == 0 && graceful(began) {
			broken(45, "%s of %s, from %s: %v", via, o.Row, clock(began), errs[i])
		}
		count("row writes "+string(o.Fate), map[fate][]int{acked: {16, 17, 18}, refused: {12}, unknown: {13}}[o.Fate]...)
		count("row writes by "+via, map[string][]int{"CheckAndMutate": {15}, "MutateRows": {23}}[via]...)
	}
	for _, o := range ops {
		note(o)
	}
}

func writeBatch(ctx context.Context, table *tern.Table, ops []*op, errs []error) {
	var batch tern.Batch
	for _, o := range ops {
		batch.Add([]byte(o.Row), o.native()...)
	}
	copy(errs, slotsOf(table.Write(ctx, &batch), len(ops)))
}

// slotsOf returns what each write of a batch was told.
func slotsOf(err error, writes int) []error {
	if err == nil {
		return make([]error, writes)
	}
	slots, ok := errors.AsType[*tern.BatchError](err)
	if !ok || len(slots.Errors) != writes ||
		errors.Is(err, tern.ErrRefused) == slices.ContainsFunc(slots.Errors, func(e error) bool { return !errors.Is(e, tern.ErrRefused) }) {
		broken(14, "a batch of %d was told: %#v", writes, err)
		slots = &tern.BatchError{Errors: slices.Repeat([]error{tern.ErrUnknown}, writes)}
	}
	return slots.Errors
}

func writeInBulk(ctx context.Context, table *tern.Table, ops []*op, errs []error) {
	failures, taken := map[string][]error{}, map[string]int{}
	writer := table.NewBulkWriter(ctx, tern.BulkOptions{MaxBytes: pick(0, 500), OnFailure: func(row []byte, err error) {
		failures[string(row)] = append(failures[string(row)], err)
	}})
	for i, o := range ops {
		if errs[i] = writer.Add([]byte(o.Row), o.native()...); errs[i] == nil {
			taken[o.Row]++
		}
		time.Sleep(pick(0, 0, rand.N(2*time.Millisecond)))
	}
	if err := writer.Close(); (err != nil) != (len(failures) > 0) {
		broken(20, "a bulk writer's Close said %v, and OnFailure was told %v", err, failures)
	}
	for i, o := range ops {
		// OnFailure does not say which of a row's writes it means.
		if failed := failures[o.Row]; errs[i] == nil && len(failed) > 0 {
			errs[i] = failed[0]
			if len(failed) < taken[o.Row] || slices.ContainsFunc(failed, func(err error) bool { return !errors.Is(err, tern.ErrRefused) }) {
				errs[i] = fmt.Errorf("%w: this or another write to the row: %v", tern.ErrUnknown, failed)
			}
		}
	}
}

// mutateEachRow sends single writes to one gateway at once, so that it may merge them.
func mutateEachRow(ctx context.Context, ops []*op, errs []error) {
	gateway := pick(gateways...)
	together(len(ops), func(i int) {
		_, err := gateway.MutateRow(ctx, &pb.MutateRowRequest{TableName: rowsPath, RowKey: []byte(ops[i].Row), Mutations: ops[i].entry().Mutations})
		errs[i] = fromStatus(err)
	})
}

func mutateRows(ctx context.Context, path string, ops []*op, errs []error) {
	request := &pb.MutateRowsRequest{TableName: path}
	for _, o := range ops {
		request.Entries = append(request.Entries, o.entry())
	}
	answered := map[int64]bool{}
	stream, err := pick(gateways...).MutateRows(ctx, request)
	for err == nil {
		var reply *pb.MutateRowsResponse
		reply, err = stream.Recv()
		for _, entry := range reply.GetEntries() {
			if answered[entry.Index] {
				broken(23, "MutateRows answered an entry twice")
			}
			answered[entry.Index], errs[entry.Index] = true, fromStatus(status.ErrorProto(entry.Status))
		}
	}
	for i := range ops {
		if !answered[int64(i)] {
			if errs[i] = fromStatus(err); err == io.EOF {
				broken(23, "MutateRows ended without answering an entry")
			}
		}
	}
}
