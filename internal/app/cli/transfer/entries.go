package transfer

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

// parser puts the cells of a record, and returns its key as written. It may overwrite the record.
type parser func(e *entries, record []byte) (key []byte, err error)

// entries is the writes that some records stand for. It checks all that a server would,
// here where a fault still has a line number.
type entries struct {
	families  schema.Families
	literal   bool
	timestamp tern.Timestamp // For cells that have none.
	now       tern.Timestamp // When the records were read.
	stream    bool           // Whether to list the cells that are given timestamp.

	writes    []write
	mutations []tern.Mutation
	unstamped []unstamped
	cells     int64
	odd       int64 // See Import.OddTimestamps.
	expired   int64 // See Import.Expired.
	stamped   bool  // Some cell has been given timestamp.
	tooOld    error // By that, it has expired.

	// Of the record in hand.
	fields      [][]byte
	puts, bytes int
}

// write has the mutations from the end of the write before it.
type write struct {
	key []byte
	end int
}

// add takes all of a record, or none of it.
func (e *entries) add(parse parser, record []byte) error {
	before, odd, expired := len(e.mutations), e.odd, e.expired
	listed := len(e.unstamped)
	e.puts, e.bytes = 0, 0
	key, err := parse(e, record)
	if err == nil {
		key, err = e.unescape(key)
	}
	switch n := len(e.mutations) - before; {
	case err != nil:
	case n == 0:
		err = errors.New("it has no cells")
	case n > cell.MaxMutations || e.bytes+n*len(key) > cell.MaxRowBytes:
		err = fmt.Errorf("it has over %d cells or %d bytes: spread the row over several lines", cell.MaxMutations, cell.MaxRowBytes)
	default:
		err = schema.CheckRowKey(key)
	}
	if err != nil {
		e.mutations, e.odd, e.expired = e.mutations[:before], odd, expired
		e.unstamped = e.unstamped[:listed]
		return err
	}
	for i := listed; i < len(e.unstamped); i++ {
		e.unstamped[i].identify(key)
	}
	e.writes, e.cells = append(e.writes, write{key, len(e.mutations)}), e.cells+int64(e.puts)
	return nil
}

// put takes the timestamp and the value as they are written.
func (e *entries) put(family, qualifier, timestamp, value []byte) (err error) {
	c := cell.Cell{Kind: cell.Put, Family: family, Qualifier: qualifier, Timestamp: int64(e.timestamp)}
	if c.Value, err = e.unescape(value); err == nil && len(timestamp) > 0 {
		c.Timestamp, err = cell.ParseTimestamp(string(timestamp))
		if cell.OddTimestamp(c.Timestamp) && cell.CheckTimestampUnit(string(timestamp)) != nil {
			e.odd++
		}
	}
	f, ts := e.families.Find(family), tern.Timestamp(c.Timestamp)
	if err == nil && f != nil && f.Aggregate != schema.Plain {
		if c.Kind = cell.Add; len(c.Value) != 8 {
			err = fmt.Errorf("family %q keeps a %v: give its values as 8 bytes, big-endian", family, f.Aggregate)
		}
	}
	if err = cmp.Or(err, e.families.Check(&c)); err != nil {
		return err
	}
	e.stamped = e.stamped || len(timestamp) == 0
	if f.Rule.Expired(0, c.Timestamp, int64(e.now)) {
		if len(timestamp) > 0 {
			e.expired++
		} else if e.tooOld == nil {
			e.tooOld = fmt.Errorf("%w, by the age limit of family %s: theirs is %s. Import the rest with a later --timestamp, or from the standard input",
				errTooOld, f.Name, ts.Time().UTC().Format(time.RFC3339))
		}
	}
	e.puts, e.bytes = e.puts+1, e.bytes+c.Size()
	if c.Kind == cell.Add {
		e.bytes += c.Size()
	}
	put := unstamped{at: len(e.mutations), family: f, qualifier: qualifier, value: c.Value}
	if e.stream && len(timestamp) == 0 {
		e.unstamped = append(e.unstamped, put)
	}
	e.mutations = put.appendTo(e.mutations, ts)
	return nil
}

// unstamped is a cell less its timestamp.
type unstamped struct {
	at               int    // Of its first mutation.
	column           uint64 // A hash of its row, family and qualifier.
	family           *schema.Family
	qualifier, value []byte
}

var columnSeed = maphash.MakeSeed()

func (u *unstamped) identify(row []byte) {
	parts := [...]uint64{maphash.Bytes(columnSeed, row), maphash.String(columnSeed, u.family.Name), maphash.Bytes(columnSeed, u.qualifier)}
	u.column = maphash.Comparable(columnSeed, parts)
}

func (u *unstamped) appendTo(mutations []tern.Mutation, ts tern.Timestamp) []tern.Mutation {
	name := u.family.Name
	if u.family.Aggregate == schema.Plain {
		return append(mutations, tern.Put(name, u.qualifier, ts, u.value))
	}
	// The delete makes it safe to repeat.
	n := int64(binary.BigEndian.Uint64(u.value))
	return append(mutations, tern.DeleteVersions(name, u.qualifier, ts, ts+1), tern.Add(name, u.qualifier, ts, n))
}

// unescape overwrites text.
func (e *entries) unescape(text []byte) ([]byte, error) {
	if e.literal {
		return text, nil
	}
	return keys.AppendUnescaped(text[:0], text)
}
