package api

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"testing"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	rpcstatus "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/fleet"
)

// peer is a server made of Google's generated code, so it shares nothing with
// the hand-made messages under test.
type peer struct {
	pb.UnimplementedBigtableServer
	verdict func(call, entry int) codes.Code // Entry -1 is the whole call.
	spoil   func([]*pb.ReadRowsResponse_CellChunk) []*pb.ReadRowsResponse_CellChunk
	cutOff  int // If positive, a scan is UNAVAILABLE after so many messages.

	mu    sync.Mutex
	calls int
	rows  []*pb.MutateRowsRequest_Entry
}

func (p *peer) MutateRows(req *pb.MutateRowsRequest, out pb.Bigtable_MutateRowsServer) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.calls++
	if code := p.verdict(p.calls, -1); code != codes.OK {
		return status.Error(code, "as asked")
	}
	var reply pb.MutateRowsResponse
	for i, entry := range req.Entries {
		code := p.verdict(p.calls, i)
		if code == codes.OK {
			p.rows = append(p.rows, entry)
		}
		reply.Entries = append(reply.Entries, &pb.MutateRowsResponse_Entry{Index: int64(i), Status: &rpcstatus.Status{Code: int32(code)}})
	}
	return out.Send(&reply)
}

// ReadRows uses the protocol's freedoms: values in pieces, rows begun and taken
// back, and rows that span messages.
func (p *peer) ReadRows(req *pb.ReadRowsRequest, out pb.Bigtable_ReadRowsServer) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	slices.SortFunc(p.rows, func(a, b *pb.MutateRowsRequest_Entry) int { return bytes.Compare(a.RowKey, b.RowKey) })
	keys := req.Rows.RowRanges[0]
	var chunks []*pb.ReadRowsResponse_CellChunk
	for i, row := range p.rows {
		if bytes.Compare(row.RowKey, keys.GetStartKeyClosed()) < 0 || bytes.Compare(row.RowKey, keys.GetEndKeyOpen()) >= 0 {
			continue
		}
		if i%7 == 0 {
			chunks = append(chunks, rowChunks(row)[0], &pb.ReadRowsResponse_CellChunk{RowStatus: &pb.ReadRowsResponse_CellChunk_ResetRow{ResetRow: true}})
		}
		chunks = append(chunks, rowChunks(row)...)
	}
	for i, some := range slices.Collect(slices.Chunk(p.spoil(chunks), 333)) {
		if i > 0 && i == p.cutOff {
			return status.Error(codes.Unavailable, "as asked")
		}
		if err := out.Send(&pb.ReadRowsResponse{Chunks: some}); err != nil {
			return err
		}
	}
	return nil
}

func rowChunks(row *pb.MutateRowsRequest_Entry) (chunks []*pb.ReadRowsResponse_CellChunk) {
	for _, m := range row.Mutations {
		set := m.GetSetCell()
		chunks = append(chunks, &pb.ReadRowsResponse_CellChunk{
			Qualifier: wrapperspb.Bytes(set.ColumnQualifier), TimestampMicros: set.TimestampMicros,
			Value: set.Value[:1], ValueSize: int32(len(set.Value)),
		}, &pb.ReadRowsResponse_CellChunk{Value: set.Value[1:]})
	}
	chunks[0].RowKey, chunks[0].FamilyName = row.RowKey, wrapperspb.String(row.Mutations[0].GetSetCell().FamilyName)
	chunks[len(chunks)-1].RowStatus = &pb.ReadRowsResponse_CellChunk_CommitRow{CommitRow: true}
	return chunks
}

func serve(t *testing.T, p *peer, shape fleet.Shape) *Bigtable {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	pb.RegisterBigtableServer(server, p)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	store, err := DialBigtable([]string{listener.Addr().String()}, tern.Credentials{}, "i", "t", shape.Columns())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(store.Close)
	return store
}

var oneDevice = fleet.Fleet{Seed: 4, Devices: 1}

func write(ctx context.Context, store *Bigtable, shape fleet.Shape, rows int64) error {
	batch, row := store.NewBatch(), fleet.NewRow(shape)
	for n := range rows {
		shape.Fill(row, oneDevice.Device(0), n)
		if batch.Add(row); n%1000 == 999 || n == rows-1 {
			if err := batch.Send(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func TestADayComesBackDespiteRefusals(t *testing.T) {
	type chunks = []*pb.ReadRowsResponse_CellChunk
	for _, shape := range []fleet.Shape{fleet.Tidy{Fleet: oneDevice}, fleet.Messy{Fleet: oneDevice}} {
		p := &peer{verdict: func(call, entry int) codes.Code {
			if call == 2 || call%2 == 1 && entry%3 == 1 {
				return codes.Aborted
			}
			return codes.OK
		}}
		store := serve(t, p, shape)
		if err := write(t.Context(), store, shape, fleet.DayRows+2); err != nil {
			t.Fatal(err)
		}
		scan := func(spoil func(chunks) chunks) error {
			p.mu.Lock()
			p.spoil = spoil
			p.mu.Unlock()
			check := fleet.NewCheck(shape)
			start, end := check.Begin(oneDevice.Device(0), fleet.DayRows+1)
			if _, err := store.Scan(t.Context(), start, end, check); err != nil {
				return err
			}
			return check.End(2 * fleet.DayRows)
		}
		if err := scan(func(c chunks) chunks { return c }); err != nil {
			t.Errorf("%T: %v", shape, err)
		}
		for name, spoil := range map[string]func(chunks) chunks{
			"no last commit": func(c chunks) chunks { c[len(c)-1].RowStatus = nil; return c },
			"no commit":      func(c chunks) chunks { c[2*len(shape.Columns())-1].RowStatus = nil; return c },
			"no family":      func(c chunks) chunks { c[0].FamilyName = nil; return c },
			"wrong piece":    func(c chunks) chunks { c[1].Value = []byte("x"); return c },
		} {
			if err := scan(spoil); !errors.Is(err, fleet.ErrWrong) {
				t.Errorf("%T, %s: got %v", shape, name, err)
			}
		}
	}
}

func TestWritesAreRetriedAsStockClientsDo(t *testing.T) {
	shape := fleet.Tidy{Fleet: oneDevice}
	for code, want := range map[codes.Code]codes.Code{
		codes.Unavailable: codes.OK, codes.DeadlineExceeded: codes.OK, codes.Internal: codes.Internal, codes.NotFound: codes.NotFound,
	} {
		for _, failing := range []int{-1, 5} {
			p := &peer{verdict: func(call, entry int) codes.Code {
				if call == 1 && entry == failing {
					return code
				}
				return codes.OK
			}}
			err := write(t.Context(), serve(t, p, shape), shape, 10)
			p.mu.Lock()
			if status.Code(err) != want || err == nil && len(p.rows) != 10 {
				t.Errorf("%v for entry %d: %d rows were written, and the error is %v", code, failing, len(p.rows), err)
			}
			p.mu.Unlock()
		}
	}
}

func TestRetriesEndWithTheirContext(t *testing.T) {
	shape := fleet.Tidy{Fleet: oneDevice}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	p := &peer{verdict: func(call, _ int) codes.Code {
		if call == 3 {
			cancel()
		}
		return codes.Unavailable
	}}
	if err := write(ctx, serve(t, p, shape), shape, 10); !errors.Is(err, context.Canceled) && status.Code(err) != codes.Canceled {
		t.Errorf("got %v", err)
	}
}

func TestABrokenScanResumesAfterItsLastWholeRow(t *testing.T) {
	type chunks = []*pb.ReadRowsResponse_CellChunk
	for _, shape := range []fleet.Shape{fleet.Tidy{Fleet: oneDevice}, fleet.Messy{Fleet: oneDevice}} {
		p := &peer{verdict: func(int, int) codes.Code { return codes.OK }, spoil: func(c chunks) chunks { return c }, cutOff: 21}
		store := serve(t, p, shape)
		if err := write(t.Context(), store, shape, fleet.DayRows+2); err != nil {
			t.Fatal(err)
		}
		check := fleet.NewCheck(shape)
		start, end := check.Begin(oneDevice.Device(0), fleet.DayRows+1)
		_, err := store.Scan(t.Context(), start, end, check)
		if err := errors.Join(err, check.End(2*fleet.DayRows)); err != nil {
			t.Errorf("%T: %v", shape, err)
		}
	}
}

func FuzzAnswers(f *testing.F) {
	shape := fleet.Tidy{Fleet: oneDevice}
	seed, err := proto.Marshal(&pb.ReadRowsResponse{Chunks: []*pb.ReadRowsResponse_CellChunk{
		{RowKey: []byte("k"), FamilyName: wrapperspb.String("r"), TimestampMicros: 1000, ValueSize: 2},
	}})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		check := fleet.NewCheck(shape)
		check.Begin(oneDevice.Device(0), fleet.DayRows)
		_ = (&rowMerger{check: check}).takeResponse(new(message(data)))
		_ = (&mutateBatch{outcomes: make([]outcome, 2)}).takeResults(t.Context(), new(message(data)))
	})
}
