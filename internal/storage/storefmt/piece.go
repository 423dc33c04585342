package storefmt

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
)

const (
	// maxDisputes bounds the places at which no two copies agree. Each doubles the passes over the file.
	// Differences within sectorBytes of each other are one dispute.
	maxDisputes = 4
	// maxHalvings bounds the search for the sectors that a copy cannot read, in each read: it may be all of them.
	maxHalvings = 128
)

// PieceSorted returns a reader of a whole sorted file, given copies that are each damaged in other places.
// Each byte is the one that most copies have. Where no two agree, the trailer's checksum decides.
func PieceSorted(copies []io.ReaderAt, f ids.File) (io.ReaderAt, error) {
	p := &pieced{copies: copies}
	for ; ; p.choices++ {
		err := CopySorted(io.Discard, p, f)
		if err == nil {
			return p, nil
		}
		if !errs.Is(err, errs.Corrupt) || len(p.disputes) > maxDisputes || p.choices+1 >= 1<<len(p.disputes) {
			return nil, err
		}
	}
}

// pieced must first be read from start to end.
type pieced struct {
	copies   []io.ReaderAt
	disputes []dispute // In order.
	choices  int       // Bit i says that the last copy is believed in dispute i, and not the first.
	halvings int       // In the current read.
}

type dispute struct{ first, last int64 }

func (p *pieced) ReadAt(b []byte, off int64) (int, error) {
	p.halvings = 0
	return p.read(b, off)
}

func (p *pieced) read(b []byte, off int64) (int, error) {
	var read [][]byte
	var failure error
	length, badSector := 0, false
	for _, c := range p.copies {
		data := make([]byte, len(b))
		if n, err := c.ReadAt(data, off); err != nil && !errors.Is(err, io.EOF) {
			failure = err
			badSector = badSector || !errs.Is(err, errs.Unreachable) && !errors.Is(err, context.DeadlineExceeded)
		} else {
			read, length = append(read, data[:n]), max(length, n)
		}
	}
	if length == 0 && failure != nil { // Each copy may have a sector here that cannot be read.
		return p.readHalves(b, off, failure)
	}
	if badSector && len(b) > sectorBytes && p.halvings < maxHalvings { // The rest of that copy may be needed.
		p.halvings++
		return p.readHalves(b, off, failure)
	}
	var votes []byte
	for i := range length {
		votes = votes[:0]
		for _, data := range read {
			if i < len(data) {
				votes = append(votes, data[i])
			}
		}
		var err error
		if b[i], err = p.elect(votes, off+int64(i)); err != nil {
			return 0, err
		}
	}
	if length < len(b) {
		return length, io.EOF
	}
	return length, nil
}

func (p *pieced) readHalves(b []byte, off int64, failure error) (int, error) {
	if len(b) <= sectorBytes {
		return 0, failure
	}
	n, err := p.read(b[:len(b)/2], off)
	if err != nil {
		return n, err
	}
	more, err := p.read(b[n:], off+int64(n))
	return n + more, err
}

func (p *pieced) elect(votes []byte, at int64) (byte, error) {
	for i, vote := range votes {
		if len(votes) == 1 || slices.Contains(votes[i+1:], vote) {
			return vote, nil
		}
	}
	i := slices.IndexFunc(p.disputes, func(d dispute) bool { return at >= d.first && at <= d.last+sectorBytes })
	if i < 0 {
		i, p.disputes = len(p.disputes), append(p.disputes, dispute{at, at})
	}
	if i >= maxDisputes {
		return 0, errs.New(errs.Corrupt, "no two copies agree in over %d places", maxDisputes)
	}
	if p.disputes[i].last = max(p.disputes[i].last, at); p.choices>>i&1 == 1 {
		return votes[len(votes)-1], nil
	}
	return votes[0], nil
}
