package kafka

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/schema"
)

// modelLog is a partition, with the group's offset in it. A record is the position after it, and no two have one Sum.
type modelLog struct {
	records []schema.Position
	epoch   int32
	inKafka schema.Position
	// Records before start have been deleted, and those before compacted may have been replaced.
	start, compacted int64
	hasNoEpochCall   bool
}

func (l *modelLog) end() int64 { return int64(len(l.records)) }

func (l *modelLog) bounds(context.Context) (start, end int64, _ error) { return l.start, l.end(), nil }

func (l *modelLog) positionAt(_ context.Context, next int64) (schema.Position, error) {
	if next <= max(l.start, l.compacted) || next > l.end() {
		return schema.Position{Next: next, Epoch: -1}, nil
	}
	return l.records[next-1], nil
}

func (l *modelLog) endOf(_ context.Context, epoch int32) (end int64, isOver bool, _ error) {
	if l.hasNoEpochCall || epoch > l.epoch {
		return -1, false, nil
	} else if later := slices.IndexFunc(l.records, func(p schema.Position) bool { return p.Epoch > epoch }); later >= 0 {
		return int64(later), true, nil
	}
	return l.end(), epoch < l.epoch, nil
}

// logOf takes the epoch of each record. Its sum is that of its offset and its letter.
func logOf(epoch int32, inKafka int64, records ...string) *modelLog {
	l := &modelLog{epoch: epoch, inKafka: partitionStart(0)}
	for i, record := range records {
		l.records = append(l.records, schema.Position{Next: int64(i + 1), Epoch: int32(record[1] - '0'), Sum: uint32(i)<<8 | uint32(record[0])})
	}
	if inKafka > 0 {
		l.inKafka = schema.Position{Next: inKafka, Epoch: l.records[min(inKafka, l.end())-1].Epoch}
	}
	return l
}

// B1101 and B1134. The bridge has read a0 a0 a1 a1.
func TestBugABridgeBeginsOnlyWhereKafkasLogBearsItOut(t *testing.T) {
	const refuses = -1
	read := logOf(1, 4, "a0", "a0", "a1", "a1").records[3]
	with := func(l *modelLog, change func(*modelLog)) *modelLog {
		change(l)
		return l
	}
	compacted, plain := func(l *modelLog) { l.compacted = l.end() }, func(l *modelLog) { l.hasNoEpochCall = true }
	for name, c := range map[string]struct {
		log         *modelLog
		want, noSum int64 // The second is for an offset of cluster version 7.
	}{
		"nothing has happened":            {logOf(1, 4, "a0", "a0", "a1", "a1", "b1"), 4, 4},
		"the bridge was killed":           {logOf(2, 3, "a0", "a0", "a1", "a1", "b2"), 4, 4},
		"Kafka has forgotten the group":   {logOf(1, 0, "a0", "a0", "a1", "a1"), 4, 4},
		"the broker has no epoch call":    {with(logOf(1, 4, "a0", "a0", "a1", "a1"), plain), 4, 4},
		"the record has been compacted":   {with(logOf(1, 3, "a0", "a0", "a1", "a1", "b1"), compacted), 4, 4},
		"the record has expired":          {with(logOf(1, 4, "a0", "a0", "a1", "a1", "b1"), func(l *modelLog) { l.start = 5 }), 4, 4},
		"a new leader lacks one":          {logOf(2, 4, "a0", "a0", "a1", "b2", "b2"), 3, 3},
		"and has nothing new":             {logOf(2, 4, "a0", "a0", "a1"), 3, 3},
		"and has no epoch call":           {with(logOf(2, 4, "a0", "a0", "a1", "b2", "b2"), plain), refuses, refuses},
		"Kafka is put back":               {logOf(1, 2, "a0", "a0", "b1", "b1", "b1"), refuses, refuses},
		"and has less than before":        {logOf(1, 2, "a0", "a0", "b1"), refuses, refuses},
		"and a bridge has committed":      {logOf(1, 4, "a0", "a0", "b1"), refuses, refuses},
		"and has restarted since":         {logOf(2, 2, "a0", "a0", "b1", "b2", "b2"), refuses, refuses},
		"and has been compacted":          {with(logOf(1, 2, "a0", "a0", "b1", "b1", "b1"), compacted), refuses, refuses},
		"and is still in an older epoch":  {logOf(0, 2, "a0", "a0", "b0", "b0", "b0"), refuses, refuses},
		"a running broker is rolled back": {logOf(1, 3, "a0", "a0", "a1", "b1", "b1"), refuses, 4},
	} {
		for sum, want := range map[uint32]int64{read.Sum: c.want, 0: c.noSum} {
			at := schema.Position{Next: read.Next, Epoch: read.Epoch, Sum: sum}
			got, _, err := claim{at: at, inKafka: c.log.inKafka, isOwn: c.log.inKafka.Next >= 0}.prove(t.Context(), c.log)
			if errors.Is(err, errUnproven) {
				got.Next = refuses
			}
			testkit.Equal(t, fmt.Sprintf("the start if %s, with the sum %d", name, sum), got.Next, want)
		}
	}
}

// Whatever happens to Kafka, a bridge that does not refuse begins at the first record that it has not read.
func TestABridgeSkipsNothingWhateverBecomesOfKafkasLog(t *testing.T) {
	r, begun := testkit.Rand(t), 0
	for trial := range 20_000 {
		log, at, hasRead, sums := logOf(0, 0), partitionStart(0), map[uint32]bool{}, uint32(0)
		copies, story, isCommitted := []modelLog{*log}, "", false
		for range 25 {
			what := r.IntN(9)
			switch story += fmt.Sprint(" ", what); what {
			case 0:
				copies = append(copies, *log)
			case 1: // With or without a restart.
				*log = copies[r.IntN(len(copies))]
				log.epoch += r.Int32N(2)
			case 2: // A new leader may lack the last records.
				log.records, log.epoch = log.records[:max(0, log.end()-r.Int64N(3))], log.epoch+1
			case 3, 4, 5:
				sums++
				log.records = append(slices.Clip(log.records), schema.Position{Next: log.end() + 1, Epoch: log.epoch, Sum: sums})
			default:
				began, _, err := claim{at: at, inKafka: log.inKafka, isOwn: isCommitted}.prove(t.Context(), log)
				if err != nil {
					continue
				}
				for offset, record := range log.records {
					if int64(offset) < began.Next && !hasRead[record.Sum] {
						t.Fatalf("trial %d, steps%s: it begins at %d, and has not read offset %d", trial, story, began.Next, offset)
					}
					at, hasRead[record.Sum] = record, true
				}
				if begun++; log.end() == 0 {
					at = began
				}
				if r.IntN(4) > 0 { // Otherwise it is killed.
					log.inKafka, isCommitted = at, true
				}
			}
		}
	}
	if begun < 50_000 {
		t.Errorf("only %d bridges began", begun)
	}
}
