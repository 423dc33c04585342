package bigtable

import (
	"cmp"
	"context"
	"encoding/base64"
	"slices"
	"strings"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/bigtable/admission"
	"github.com/terntables/tern/internal/gateway/bigtable/rowcodec"
	"github.com/terntables/tern/internal/gateway/bigtable/translate"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

var dataCalls = []string{
	"ReadRows", "SampleRowKeys", "MutateRow", "MutateRows", "CheckAndMutateRow", "ReadModifyWriteRow", "PingAndWarm",
}

// dataServer serves dataCalls.
type dataServer struct {
	bigtablepb.UnimplementedBigtableServer
	client *client.Client
	// These are shared by all callers.
	pool *rowcodec.Pool
	slow *slowServers
}

// dataService describes dataCalls. The generated handler of MutateRows would decode
// the request, so it has its own.
func dataService() *grpc.ServiceDesc {
	service := only(bigtablepb.Bigtable_ServiceDesc, dataCalls)
	i := slices.IndexFunc(service.Streams, func(s grpc.StreamDesc) bool { return s.StreamName == "MutateRows" })
	service.Streams[i].Handler = func(s any, stream grpc.ServerStream) error { return s.(*dataServer).mutateRows(stream) }
	return service
}

func (s *dataServer) PingAndWarm(_ context.Context, req *bigtablepb.PingAndWarmRequest) (*bigtablepb.PingAndWarmResponse, error) {
	return &bigtablepb.PingAndWarmResponse{}, translate.CheckInstance(req.Name)
}

func (s *dataServer) ReadRows(req *bigtablepb.ReadRowsRequest, stream bigtablepb.Bigtable_ReadRowsServer) error {
	ctx, start := stream.Context(), time.Now()
	table, err := translate.TableOf(req)
	if err != nil {
		return err
	}
	checking, checked := admission.Checking(ctx, table.ID)
	q, err := translate.ToQuery(checking, req)
	checked()
	if err != nil {
		return err
	}
	q.For = admission.HostOf(ctx)
	w := s.pool.Writer(stream.SendMsg, maxRowBytesFor(ctx))
	defer s.pool.PutWriter(w)
	w.Charge(charge.Of(ctx))
	// That client resumes after the key that begins a row's last response. Others refuse a key within a cell, Python's classic one before 2.46 too.
	if isPythonsDataClient(ctx) {
		w.RepeatKey()
	}
	if q.Filter != nil && featuresOf(ctx).LastScannedRowResponses {
		w.ReportProgress(q.Ranges, q.Reverse)
	}
	from := inInstance(s.client, table.Instance).Table(table.ID)
	seen, err := from.Read(ctx, q, answer{w, ctx})
	if err != nil {
		return err
	}
	if req.RequestStatsView != bigtablepb.ReadRowsRequest_REQUEST_STATS_FULL {
		if len(req.Rows.GetRowKeys()) == 1 && len(req.Rows.RowRanges) == 0 {
			admission.Got(ctx, table.Instance, from.Question(&q))
		}
		return nil
	}
	rows, cells := w.Returned()
	return stream.Send(&bigtablepb.ReadRowsResponse{RequestStats: translate.FromStats(seen, rows, cells, time.Since(start))})
}

// fewCells are encoded sooner than a core could be asked for.
const fewCells = 256

// answer is a Writer whose last rows share a write with the call's status.
type answer struct {
	*rowcodec.Writer
	ctx context.Context
}

func (a answer) Cells(s block.Span) error {
	if s.To-s.From < fewCells {
		return a.Writer.Cells(s)
	}
	return admission.Working(a.ctx, func() error { return a.Writer.Cells(s) })
}

func (a answer) Rows(g *block.Grid, from, to int, lastKey []byte) error {
	if (to-from)*len(g.Columns) < fewCells {
		return a.Writer.Rows(g, from, to, lastKey)
	}
	return admission.Working(a.ctx, func() error { return a.Writer.Rows(g, from, to, lastKey) })
}

func (a answer) Whole(rest *keys.Range) error {
	if rest == nil {
		admission.Ending(a.ctx)
	}
	return a.Writer.Whole(rest)
}

// maxRowBytesFor returns the size over which a row is cut for this caller. Google's
// Go client cannot read a row that is cut, whatever size of response it takes, so
// it gets rows whole up to Bigtable's limit.
func maxRowBytesFor(ctx context.Context) int {
	if isGooglesGoClient(ctx) {
		return cell.MaxRowBytes
	}
	return rowcodec.SplitRowBytes
}

// isGooglesGoClient knows it as the one Go caller that names a resource prefix.
func isGooglesGoClient(ctx context.Context) bool {
	h := admission.HeaderOf(ctx)
	return strings.Contains(h.UserAgent, "grpc-go/") && h.ResourcePrefix != ""
}

func isPythonsDataClient(ctx context.Context) bool {
	h := admission.HeaderOf(ctx)
	return strings.Contains(h.UserAgent, "grpc-python") && strings.Contains(h.Library, "-data")
}

// featuresOf returns what the caller says it can understand. A header that we
// cannot read promises nothing.
func featuresOf(ctx context.Context) *bigtablepb.FeatureFlags {
	for header := range strings.SplitSeq(admission.HeaderOf(ctx).Features, ",") {
		flags := new(bigtablepb.FeatureFlags)
		encoded, err := base64.RawURLEncoding.DecodeString(strings.TrimRight(header, "="))
		if err == nil && proto.Unmarshal(encoded, flags) == nil {
			return flags
		}
	}
	return &bigtablepb.FeatureFlags{}
}

func (s *dataServer) SampleRowKeys(req *bigtablepb.SampleRowKeysRequest, stream bigtablepb.Bigtable_SampleRowKeysServer) error {
	table, err := translate.TableOf(req)
	if err != nil {
		return err
	}
	tablets, err := inInstance(s.client, table.Instance).Table(table.ID).Sizes(stream.Context())
	if err != nil {
		return err
	}
	samples, err := translate.FromTablets(tablets, req.RowRange)
	if err != nil {
		return err
	}
	for _, sample := range samples {
		if err := stream.Send(sample); err != nil {
			return err
		}
	}
	return nil
}

func (s *dataServer) MutateRow(ctx context.Context, req *bigtablepb.MutateRowRequest) (*bigtablepb.MutateRowResponse, error) {
	table, err := translate.TableOf(req)
	if err != nil {
		return nil, err
	}
	b := s.pool.Batch()
	defer s.pool.PutBatch(b)
	if err := b.Add(req); err != nil {
		return nil, err
	}
	return &bigtablepb.MutateRowResponse{}, cmp.Or(s.writeOnce(ctx, table, b)...)
}

// mutateRows fails as a whole only when no entry can have been applied.
func (s *dataServer) mutateRows(stream grpc.ServerStream) error {
	req := &rowcodec.Request{Batch: s.pool.Batch()}
	defer s.pool.PutBatch(req.Batch)
	if err := stream.RecvMsg(req); err != nil {
		return err
	}
	table, err := req.Table()
	if err != nil {
		return err
	}
	written := s.writeOnce(stream.Context(), table, req.Batch)
	if err := s.checkTable(stream.Context(), table, written); err != nil {
		return err
	}
	if factor := admission.Advice(stream.Context()); factor != 0 && takesRateLimits(stream.Context()) {
		req.RateLimit = &bigtablepb.RateLimitInfo{Period: durationpb.New(time.Second), Factor: factor}
	}
	admission.Ending(stream.Context())
	return req.SendResults(written, stream.SendMsg)
}

// takesRateLimits reports whether the caller has asked to be told how to change its rate.
func takesRateLimits(ctx context.Context) bool {
	features := featuresOf(ctx)
	return features.MutateRowsRateLimit || features.MutateRowsRateLimit2
}

// checkTable tells a table that is missing or closed to the caller, which fails a
// call, from a missing family, which fails an entry.
func (s *dataServer) checkTable(ctx context.Context, table translate.TablePath, written []error) error {
	all := func(kind errs.Kind) bool {
		return len(written) > 0 && !slices.ContainsFunc(written, func(err error) bool { return !errs.Is(err, kind) })
	}
	if all(errs.Denied) || all(errs.Unauthenticated) {
		return written[0]
	} else if !all(errs.NotFound) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, admission.Timeout(ctx))
	defer cancel()
	if _, err := inInstance(s.client, table.Instance).Describe(ctx, table.ID); errs.Is(err, errs.NotFound) {
		return err
	}
	return nil
}

func (s *dataServer) CheckAndMutateRow(
	ctx context.Context, req *bigtablepb.CheckAndMutateRowRequest,
) (*bigtablepb.CheckAndMutateRowResponse, error) {
	table, err := translate.TableOf(req)
	if err != nil {
		return nil, err
	}
	checking, checked := admission.Checking(ctx, table.ID)
	predicate, err := translate.ToFilter(checking, req.PredicateFilter)
	checked()
	if err != nil {
		return nil, err
	}
	then, otherwise, err := translate.ToBranches(req)
	if err = cmp.Or(err, checkConditionalOnce(ctx, req)); err != nil {
		return nil, err
	}
	ctx, cancel, err := admission.WriteContext(ctx, false)
	if err != nil {
		return nil, err
	}
	defer cancel()
	matched, err := inInstance(s.client, table.Instance).Table(table.ID).CheckAndMutate(ctx, req.RowKey, predicate, then, otherwise)
	return &bigtablepb.CheckAndMutateRowResponse{PredicateMatched: matched}, err
}

func (s *dataServer) ReadModifyWriteRow(
	ctx context.Context, req *bigtablepb.ReadModifyWriteRowRequest,
) (*bigtablepb.ReadModifyWriteRowResponse, error) {
	table, err := translate.TableOf(req)
	if err != nil {
		return nil, err
	}
	steps, err := translate.ToSteps(req)
	if err != nil {
		return nil, err
	}
	ctx, cancel, err := admission.WriteContext(ctx, false)
	if err != nil {
		return nil, err
	}
	defer cancel()
	cells, err := inInstance(s.client, table.Instance).Table(table.ID).Modify(ctx, req.RowKey, steps)
	return &bigtablepb.ReadModifyWriteRowResponse{Row: translate.FromCells(req.RowKey, cells)}, err
}
