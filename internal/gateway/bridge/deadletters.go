package bridge

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
)

// A dead letter is a row with these columns. See docs/using/ingest.md.
const letterFamily = "message"

var (
	reasonColumn = []byte("reason")
	topicColumn  = []byte("topic")
	valueColumn  = []byte("value")
	keyColumn    = []byte("key")
	timeColumn   = []byte("time")
)

// PrepareDeadLetters makes their table if need be, and sees that the bridge may write to it.
func (b *Bridge) PrepareDeadLetters(ctx context.Context) error {
	err := b.prepareTable(ctx, b.DeadLetters, letterFamily)
	if err == nil {
		var probe tern.Batch
		probe.Add([]byte("#"), tern.DeleteFamily(letterFamily)) // No letter has this key.
		err = b.writeLetters(ctx, &probe)
	}
	if errors.Is(err, tern.ErrDenied) {
		err = fmt.Errorf("%w\nRun 'tern table create %s %s', and let the bridge's token write to it", err, b.DeadLetters, letterFamily)
	}
	if err != nil {
		return fmt.Errorf("preparing the table of --dead-letters: %w", err)
	}
	return nil
}

// prepareTable makes a table of the bridge's own, if need be.
func (b *Bridge) prepareTable(ctx context.Context, name, family string) error {
	table, err := b.Client.DescribeTable(ctx, name)
	if errors.Is(err, tern.ErrNotFound) {
		table = tern.Schema{Name: name, Families: []tern.Family{{Name: family, Rule: tern.Rule{MaxVersions: 1}}}}
		if err = b.Client.CreateTable(ctx, table); errors.Is(err, tern.ErrExists) { // Another bridge is making it.
			waiting, cancel := context.WithTimeout(ctx, StartTimeout)
			defer cancel()
			err = backoff.Until(waiting, func() error { return errOf(b.Client.DescribeTable(waiting, name)) })
		}
	}
	if err == nil && !slices.ContainsFunc(table.Families, func(f tern.Family) bool { return f.Name == family }) {
		return fmt.Errorf("table %s has no family '%s', so it is not a bridge's: the name is taken", name, family)
	}
	return err
}

func errOf[T any](_ T, err error) error { return err }

// setAside makes a batch's bad messages durable, unless they complete a run that is too long.
func (b *Bridge) setAside(ctx context.Context, f *flight) error {
	var letters tern.Batch
	for i, why := range f.why {
		if why == nil {
			b.badRun = 0
			continue
		}
		m := &f.Messages[i]
		if b.badRun++; b.badRun == b.MaxBad {
			return fmt.Errorf("%d messages in a row are bad, so the mapping may be wrong. The last is from %s: %w\n"+
				"None is lost: each is in table %s, or still with the broker. Mend the flags or, to set them all aside, give --max-bad 0",
				b.badRun, m.where(), why, b.DeadLetters)
		}
		b.badLog.Do(func() { b.Log.Warn("setting a message aside", "from", m.where(), "table", b.DeadLetters, "why", why) })
		addLetter(&letters, m, why, f.received)
	}
	return b.writeLetters(ctx, &letters)
}

// addLetter keys a letter by the message alone, so that one which is delivered again overwrites itself.
func addLetter(letters *tern.Batch, m *Message, why error, now time.Time) {
	mutations := []tern.Mutation{tern.DeleteFamily(letterFamily)}
	put := func(column, value []byte) {
		mutations = append(mutations, tern.Put(letterFamily, column, tern.At(now.Truncate(time.Millisecond)), value))
	}
	put(reasonColumn, []byte(why.Error()))
	put(topicColumn, []byte(m.Topic))
	put(valueColumn, m.Value)
	if m.Key != nil {
		put(keyColumn, m.Key)
	}
	if !m.Time.IsZero() {
		put(timeColumn, formatTime(m.Time))
	}
	hash := sha256.Sum256(slices.Concat([]byte(m.Topic), []byte{0}, m.Value))
	letters.Add(fmt.Appendf(nil, "%s#%x", m.where(), hash[:12]), mutations...)
}

// writeLetters takes a batch that does no harm if it is applied again.
func (b *Bridge) writeLetters(ctx context.Context, letters *tern.Batch) error {
	for pause := new(backoff.Backoff); letters.Len() > 0; {
		err := b.Client.Table(b.DeadLetters).Write(ctx, letters)
		if err == nil {
			break
		}
		if !errors.Is(err, tern.ErrInvalid) {
			err = b.waitOut(ctx, pause, err)
		}
		if err != nil {
			return fmt.Errorf("writing to table %s: %w", b.DeadLetters, err)
		}
	}
	return nil
}

// Replay writes the dead letters that the mapping now takes, and deletes those. The others stay, with their new reasons.
func (b *Bridge) Replay(ctx context.Context) error {
	err := b.pump(ctx, b.Letters(), func(ctx context.Context, f *flight) error {
		var changes tern.Batch
		for i, why := range f.why {
			if key := f.Messages[i].letter; why == nil {
				changes.Add(key, tern.DeleteFamily(letterFamily))
			} else {
				changes.Add(key, tern.DeleteColumn(letterFamily, reasonColumn), tern.Put(letterFamily, reasonColumn, tern.At(f.received), []byte(why.Error())))
			}
		}
		return b.writeLetters(ctx, &changes)
	})
	return errors.Join(err, ctx.Err())
}

// Letters returns the dead letters as a source, which ends.
func (b *Bridge) Letters() Source { return &letterSource{table: b.Client.Table(b.DeadLetters)} }

type letterSource struct {
	table *tern.Table
	next  []byte
}

func (s *letterSource) Receive(ctx context.Context) (Batch, error) {
	batch, size := Batch{Ack: func() {}}, 0
	for row, err := range s.table.Scan(ctx, tern.Range(s.next, nil), tern.Where(tern.InFamily(letterFamily)), tern.Limit(BatchMessages)) {
		if err != nil {
			return batch, err
		}
		row = row.Clone()
		get := func(column []byte) []byte {
			value, _ := row.Value(letterFamily, column)
			return value
		}
		m := Message{Topic: string(get(topicColumn)), Value: get(valueColumn), Key: get(keyColumn), letter: row.Key}
		m.Time, _ = time.Parse(time.RFC3339, string(get(timeColumn))) // Zero if there is none.
		batch.Messages, s.next = append(batch.Messages, m), tern.After(row.Key)
		if size += len(m.Value); size >= BatchBytes {
			break
		}
	}
	if batch.Messages == nil {
		return batch, io.EOF
	}
	return batch, nil
}
