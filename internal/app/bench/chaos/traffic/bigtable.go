package traffic

import (
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"github.com/terntables/tern"
	benchapi "github.com/terntables/tern/internal/app/bench/api"
	"github.com/terntables/tern/internal/app/bench/chaos/history"
)

const tablePrefix = "projects/chaos/instances/chaos/tables/"

// gateway is the Bigtable API of one server, through the bare stubs: a stock
// client's retries would hide what each attempt was told.
type gateway struct {
	conn *grpc.ClientConn
	stub pb.BigtableClient
}

func dialGateway(addr string, credentials tern.Credentials, options []grpc.DialOption) (gateway, error) {
	redial := backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1, MaxDelay: 100 * time.Millisecond}
	conn, err := benchapi.DialGateway(addr, credentials,
		append(slices.Clip(options), grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: 5 * time.Second}))...)
	return gateway{conn, pb.NewBigtableClient(conn)}, err
}

// connected is true of a paused server too.
func (g gateway) connected() bool {
	g.conn.Connect()
	return g.conn.GetState() == connectivity.Ready
}

func (g gateway) name() string {
	return "bigtable@" + strings.TrimPrefix(g.conn.Target(), "passthrough:///")
}

func bigtableMutations(w write) (list []*pb.Mutation) {
	if w.erase {
		list = append(list, &pb.Mutation{Mutation: &pb.Mutation_DeleteFromRow_{DeleteFromRow: &pb.Mutation_DeleteFromRow{}}})
	}
	for _, c := range w.cells {
		set := &pb.Mutation_SetCell{FamilyName: c.Family, ColumnQualifier: []byte(c.Qualifier), TimestampMicros: fixedMicros, Value: []byte(c.Value)}
		if c.Column == history.Stamped {
			set.TimestampMicros = -1
		}
		list = append(list, &pb.Mutation{Mutation: &pb.Mutation_SetCell_{SetCell: set}})
	}
	return list
}

func (g gateway) apply(ctx context.Context, table string, w write) error {
	_, err := g.stub.MutateRow(ctx, &pb.MutateRowRequest{TableName: tablePrefix + table, RowKey: []byte(w.row), Mutations: bigtableMutations(w)})
	return err
}

func (g gateway) applyAll(ctx context.Context, table string, writes []write) []error {
	request := &pb.MutateRowsRequest{TableName: tablePrefix + table}
	for _, w := range writes {
		request.Entries = append(request.Entries, &pb.MutateRowsRequest_Entry{RowKey: []byte(w.row), Mutations: bigtableMutations(w)})
	}
	errs, answered := make([]error, len(writes)), make([]bool, len(writes))
	stream, err := g.stub.MutateRows(ctx, request)
	for err == nil {
		var reply *pb.MutateRowsResponse
		reply, err = stream.Recv()
		for _, e := range reply.GetEntries() {
			if e.Index < 0 || e.Index >= int64(len(writes)) || answered[e.Index] {
				return slices.Repeat([]error{garbledError(fmt.Sprint("a second or stray answer, for entry ", e.Index))}, len(writes))
			}
			errs[e.Index], answered[e.Index] = status.ErrorProto(e.Status), true
		}
	}
	if errors.Is(err, io.EOF) {
		err = garbledError("MutateRows ended well without answering an entry")
	}
	for i := range errs {
		if !answered[i] {
			errs[i] = err
		}
	}
	return errs
}

// modify applies one rule to a column, and returns the row with only that column's new value.
func (g gateway) modify(ctx context.Context, table, row string, column history.Column, rule *pb.ReadModifyWriteRule) (history.State, error) {
	rule.FamilyName, rule.ColumnQualifier = column.Family, []byte(column.Qualifier)
	reply, err := g.stub.ReadModifyWriteRow(ctx,
		&pb.ReadModifyWriteRowRequest{TableName: tablePrefix + table, RowKey: []byte(row), Rules: []*pb.ReadModifyWriteRule{rule}})
	if err != nil {
		return history.State{}, err
	}
	var cells []history.Cell
	for _, f := range reply.GetRow().GetFamilies() {
		for _, c := range f.Columns {
			for _, version := range c.Cells {
				cells = append(cells, history.Cell{Column: history.Column{Family: f.Name, Qualifier: string(c.Qualifier)}, Value: string(version.Value)})
			}
		}
	}
	state, err := history.StateOf(cells)
	if err != nil {
		return state, garbledError(err.Error())
	}
	return state, nil
}

func (g gateway) increment(ctx context.Context, table, row string, by int64) (int64, error) {
	s, err := g.modify(ctx, table, row, history.Count, &pb.ReadModifyWriteRule{Rule: &pb.ReadModifyWriteRule_IncrementAmount{IncrementAmount: by}})
	return s.Count, err
}

func (g gateway) extend(ctx context.Context, table, row, suffix string) (string, error) {
	s, err := g.modify(ctx, table, row, history.Trail, &pb.ReadModifyWriteRule{Rule: &pb.ReadModifyWriteRule_AppendValue{AppendValue: []byte(suffix)}})
	return s.Trail, err
}

func (g gateway) swap(ctx context.Context, table, expect string, w write) (bool, error) {
	check := &pb.RowFilter{Filter: &pb.RowFilter_Chain_{Chain: &pb.RowFilter_Chain{Filters: []*pb.RowFilter{
		{Filter: &pb.RowFilter_ColumnQualifierRegexFilter{ColumnQualifierRegexFilter: []byte(history.Fixed.Qualifier)}},
		{Filter: &pb.RowFilter_ValueRegexFilter{ValueRegexFilter: []byte(regexp.QuoteMeta(expect))}},
	}}}}
	reply, err := g.stub.CheckAndMutateRow(ctx, &pb.CheckAndMutateRowRequest{
		TableName: tablePrefix + table, RowKey: []byte(w.row), PredicateFilter: check, TrueMutations: bigtableMutations(w),
	})
	return reply.GetPredicateMatched(), err
}

func (g gateway) read(ctx context.Context, table string, q query, each func(string, []history.Cell)) error {
	rows := &pb.RowSet{RowKeys: byteKeys(q.keys)}
	if q.keys == nil {
		rows.RowRanges = []*pb.RowRange{{
			StartKey: &pb.RowRange_StartKeyClosed{StartKeyClosed: []byte(q.from)},
			EndKey:   &pb.RowRange_EndKeyOpen{EndKeyOpen: []byte(q.until)},
		}}
	}
	var row openRow
	stream, err := g.stub.ReadRows(ctx, &pb.ReadRowsRequest{TableName: tablePrefix + table, Rows: rows, RowsLimit: int64(q.limit), Reversed: q.reverse})
	for err == nil {
		var reply *pb.ReadRowsResponse
		reply, err = stream.Recv()
		for _, chunk := range reply.GetChunks() {
			if err := row.add(chunk, each); err != nil {
				return err
			}
		}
	}
	switch {
	case !errors.Is(err, io.EOF):
		return err
	case row.key != "":
		return garbledError("ReadRows ended well in the middle of row " + row.key)
	}
	return nil
}

// openRow puts a row together from the chunks of ReadRows.
type openRow struct {
	key     string
	column  history.Column
	cells   []history.Cell
	midCell bool // The next chunk has more of the last cell's value.
}

func (r *openRow) add(chunk *pb.ReadRowsResponse_CellChunk, each func(string, []history.Cell)) error {
	if chunk.GetResetRow() {
		*r = openRow{}
		return nil
	}
	if r.key == "" {
		r.key = string(chunk.RowKey)
	}
	if r.key == "" || len(chunk.RowKey) > 0 && string(chunk.RowKey) != r.key {
		return garbledError(fmt.Sprintf("a chunk of row %q came within row %q", chunk.RowKey, r.key))
	}
	if chunk.FamilyName != nil {
		r.column.Family = chunk.FamilyName.Value
	}
	if chunk.Qualifier != nil {
		r.column.Qualifier = string(chunk.Qualifier.Value)
	}
	if !r.midCell {
		r.cells = append(r.cells, history.Cell{Column: r.column})
	}
	r.cells[len(r.cells)-1].Value += string(chunk.Value)
	r.midCell = chunk.ValueSize > 0
	if chunk.GetCommitRow() {
		each(r.key, r.cells)
		*r = openRow{}
	}
	return nil
}

func (gateway) outcome(err error) history.Outcome {
	if s := status.Convert(err); s.Code() == codes.Aborted || s.Code() == codes.ResourceExhausted || saysNotApplied(s) {
		return history.Refused
	}
	return history.Unknown
}

func (gateway) permanent(err error) bool {
	return slices.Contains([]codes.Code{
		codes.InvalidArgument, codes.NotFound, codes.FailedPrecondition, codes.Unimplemented, codes.Unauthenticated, codes.PermissionDenied,
	}, status.Code(err))
}

// saysNotApplied reports whether a status has the detail that marks a refusal.
func saysNotApplied(s *status.Status) bool {
	return slices.ContainsFunc(s.Details(), func(detail any) bool {
		info, ok := detail.(*errdetails.ErrorInfo)
		return ok && info.Domain == "tern" && info.Reason == "NOT_APPLIED"
	})
}
