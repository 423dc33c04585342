package sim

import (
	"bytes"
	"testing"
)

func TestBugASyncAuditsTheTabletsThatArriveDuringIt(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func([]byte) []byte{
		"cut":     func(data []byte) []byte { return data[:len(data)/2] },
		"flipped": func(data []byte) []byte { data[len(data)/2] ^= 1; return data },
	} {
		inParallel(t, name, func(t *testing.T) {
			simulateSites(t, calm(), onRequest, func(s *sites) {
				owner := s.servers[len(s.servers)-1]
				for _, start := range []int{0, 8, 16} {
					s.must(s.admin.Move(s.within(serviceLimit), recordedTable, recordedKey(start), owner.Name))
				}
				s.syncFiles()
				for name, data := range s.bucket.Objects(s.url + "/files/") {
					s.bucket.Set(name, harm(bytes.Clone(data)))
				}
				thaw := owner.Pause()
				point := s.syncCopy()
				thaw()
				s.requireNewest(point)
			})
		})
	}
}
