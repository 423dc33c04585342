package store

import (
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// shelf is a volume's sorted files. It keeps running sums, so that nothing has to walk more than a page of them.
type shelf struct {
	pages [storerpc.Pages]page
	files int
	bytes int64
}

type page struct {
	items   map[ids.File]*item
	digest  uint64
	damaged int
	largest int64
}

// get may be called on nil.
func (s *shelf) get(f ids.File) *item {
	if s == nil {
		return nil
	}
	return s.pages[storerpc.PageOf(f)].items[f]
}

// add takes a file that the shelf lacks.
func (s *shelf) add(f ids.File, bytes int64) {
	p := &s.pages[storerpc.PageOf(f)]
	if p.items == nil {
		p.items = map[ids.File]*item{}
	}
	p.items[f] = &item{bytes: bytes}
	p.digest, p.largest = p.digest+storerpc.Hash(f, bytes), max(p.largest, bytes)
	s.files, s.bytes = s.files+1, s.bytes+bytes
}

// remove takes a file that the shelf has.
func (s *shelf) remove(f ids.File) {
	s.setDamaged(f, false)
	p := &s.pages[storerpc.PageOf(f)]
	bytes := p.items[f].bytes
	delete(p.items, f)
	p.digest -= storerpc.Hash(f, bytes)
	s.files, s.bytes = s.files-1, s.bytes-bytes
	if bytes == p.largest {
		p.largest = 0
		for _, it := range p.items {
			p.largest = max(p.largest, it.bytes)
		}
	}
}

// setDamaged takes a file that the shelf has.
func (s *shelf) setDamaged(f ids.File, damaged bool) {
	p := &s.pages[storerpc.PageOf(f)]
	switch it := p.items[f]; {
	case damaged && !it.damaged:
		it.damaged, p.damaged = true, p.damaged+1
	case !damaged && it.damaged:
		it.damaged, p.damaged = false, p.damaged-1
	}
}

func (s *shelf) largest() (bytes int64) {
	for i := range s.pages {
		bytes = max(bytes, s.pages[i].largest)
	}
	return bytes
}
