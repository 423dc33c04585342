package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/base/backoff"
)

// Field numbers of MutateRowsRequest, MutateRowsResponse and what is in them.
const (
	mutateTable, mutateEntry                        = 1, 2
	entryKey, entryMutation                         = 1, 2
	mutationSetCell                                 = 1
	setFamily, setQualifier, setTimestamp, setValue = 1, 2, 3, 4

	mutateResult              = 1
	resultIndex, resultStatus = 1, 2
	statusCode, statusMessage = 1, 2
)

// mutateBatch is a MutateRowsRequest in the making.
type mutateBatch struct {
	store   *Bigtable
	request message
	// Entry i is request[bounds[i]:bounds[i+1]]. The table's name comes before them.
	bounds   []int
	outcomes []outcome     // Of the attempt under way, by entry.
	advised  time.Duration // The delay that came with its first failure.
}

type outcome uint8

const (
	unanswered outcome = iota
	acknowledged
	failed // It is to be sent again.
)

// NewBatch implements load.Store.
func (b *Bigtable) NewBatch() load.Batch {
	request := withBytes(nil, mutateTable, b.table)
	return &mutateBatch{store: b, request: request, bounds: []int{len(request)}}
}

func (b *mutateBatch) Add(row *fleet.Row) {
	shared := bytesSize(len(fleet.Family)) + 1 + protowire.SizeVarint(uint64(row.Micros))
	cellSize := func(i int) int { return shared + bytesSize(len(b.store.columns[i])) + bytesSize(len(row.Values[i])) }
	entrySize := bytesSize(len(row.Key))
	for i := range row.Values {
		entrySize += bytesSize(bytesSize(cellSize(i)))
	}
	m := withBytes(b.request.nest(mutateEntry, entrySize), entryKey, row.Key)
	for i, value := range row.Values {
		size := cellSize(i)
		m = m.nest(entryMutation, bytesSize(size)).nest(mutationSetCell, size)
		m = withBytes(m, setFamily, fleet.Family)
		m = withBytes(m, setQualifier, b.store.columns[i])
		m = withBytes(m.withVarint(setTimestamp, uint64(row.Micros)), setValue, value)
	}
	b.request, b.bounds = m, append(b.bounds, len(m))
}

// Send repeats the rows that fail for a while. Each has its timestamp, so one that is written twice is the same cell.
func (b *mutateBatch) Send(ctx context.Context) error {
	var wait backoff.Backoff
	for {
		b.outcomes, b.advised = append(b.outcomes[:0], make([]outcome, len(b.bounds)-1)...), 0
		err := b.store.call(ctx, mutateRowsMethod, b.request, func(response *message) error { return b.takeResults(ctx, response) })
		switch {
		case isRetryable(status.Code(err)):
			b.advised = retryDelay(status.Convert(err))
		case err != nil:
			return err
		case slices.Contains(b.outcomes, unanswered):
			return fmt.Errorf("MutateRows said nothing of entry %d", slices.Index(b.outcomes, unanswered))
		case !slices.Contains(b.outcomes, failed):
			b.request, b.bounds = b.request[:b.bounds[0]], b.bounds[:1]
			return nil
		}
		if b.dropAcknowledged(); len(b.bounds) == 1 { // The call failed after its last answer.
			return nil
		}
		_ = backoff.Sleep(ctx, b.advised) // The next wait sees if ctx has ended.
		if ended := wait.Wait(ctx); ended != nil {
			return fmt.Errorf("%d rows were still not acknowledged: %w", len(b.bounds)-1, gaveUp(err, ended))
		}
	}
}

func retryDelay(s *status.Status) time.Duration {
	for _, detail := range s.Details() {
		if info, ok := detail.(*errdetails.RetryInfo); ok {
			return info.GetRetryDelay().AsDuration()
		}
	}
	return 0
}

// dropAcknowledged makes a new request, as gRPC may not be done with the old one.
func (b *mutateBatch) dropAcknowledged() {
	request := append(make(message, 0, cap(b.request)), b.request[:b.bounds[0]]...)
	bounds := []int{len(request)}
	for i, outcome := range b.outcomes {
		if outcome != acknowledged {
			request = append(request, b.request[b.bounds[i]:b.bounds[i+1]]...)
			bounds = append(bounds, len(request))
		}
	}
	b.request, b.bounds = request, bounds
}

func (b *mutateBatch) takeResults(ctx context.Context, response *message) error {
	f, rows := fields{rest: *response}, 0
	for f.next() {
		if f.number != mutateResult {
			continue
		}
		index, code, text, err := parseResult(f.bytes)
		switch {
		case err != nil:
			return err
		case index >= uint64(len(b.outcomes)) || b.outcomes[index] != unanswered:
			return fmt.Errorf("MutateRows answered for entry %d of %d, which it should not have", index, len(b.outcomes))
		case code == codes.OK:
			b.outcomes[index] = acknowledged
			rows++
		case isRetryable(code):
			b.outcomes[index] = failed
			var entry pb.MutateRowsResponse_Entry
			if b.advised == 0 && proto.Unmarshal(f.bytes, &entry) == nil {
				b.advised = retryDelay(status.FromProto(entry.GetStatus()))
			}
		default:
			return status.Error(code, string(text))
		}
	}
	load.Acknowledge(ctx, rows)
	return f.err
}

func parseResult(result message) (index uint64, code codes.Code, text []byte, err error) {
	f, s := fields{rest: result}, fields{}
	for f.next() {
		switch f.number {
		case resultIndex:
			index = f.varint
		case resultStatus:
			s.rest = f.bytes
		}
	}
	for s.next() {
		switch s.number {
		case statusCode:
			code = codes.Code(s.varint)
		case statusMessage:
			text = s.bytes
		}
	}
	return index, code, text, cmp.Or(f.err, s.err)
}
