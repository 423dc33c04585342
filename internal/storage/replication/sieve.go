package replication

import (
	"context"
	"maps"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// Sieve has, for some large volumes, files that are not worth listing. It takes three bytes for each.
type Sieve map[ids.Volume]*sifted

type sifted struct {
	filter      *storerpc.Filter // Nil while it has no file.
	room, files int
}

// NewSieve returns an empty one for the volumes that have at least so many files.
func (rm *Manager) NewSieve(ctx context.Context, least int) Sieve {
	s := rm.latest.Load()
	if s.view == nil { // The term has only just begun.
		s = rm.collectUsage(ctx)
	}
	sieve := Sieve{}
	for id, v := range s.volumes {
		if v.files >= least {
			sieve[id] = &sifted{room: v.files}
		}
	}
	if rm.bucketSample.Load() == nil {
		rm.sampleBucket(ctx)
	}
	if each := *rm.bucketSample.Load(); each >= least {
		for id := range ids.Volume(ids.VolumesInBucket) {
			sieve[ids.FirstInBucket+id] = &sifted{room: each}
		}
	}
	return sieve
}

// Add has List leave out a file, if it is of that length and undamaged.
func (s Sieve) Add(f ids.File, bytes int64) {
	v := s[f.Volume]
	if v == nil {
		return
	}
	if v.filter == nil {
		v.filter = storerpc.NewFilter(v.room)
	}
	if v.filter.Add(storerpc.Hash(f, bytes)) {
		v.files++
	}
}

// Without returns a sieve that lets all files of some volumes through.
func (s Sieve) Without(whole func(ids.Volume) bool) Sieve {
	s = maps.Clone(s)
	maps.DeleteFunc(s, func(id ids.Volume, _ *sifted) bool { return whole(id) })
	return s
}

// of returns zero for a volume that is not sifted.
func (s Sieve) of(id ids.Volume) sifted {
	if v := s[id]; v != nil {
		return *v
	}
	return sifted{}
}
