package sim

import (
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/offsite"
)

func TestBugADamagedPointBringsBackARevokedToken(t *testing.T) {
	t.Parallel()
	simulateSites(t, calm(), onRequest, func(s *sites) {
		_, err := s.admin.CreateToken(s.within(serviceLimit), "revoked", tern.Grants{Read: []string{recordedTable}})
		s.must(err)
		s.recorded.writeAll(s.trial)
		point := s.syncCopy()
		s.must(s.admin.RevokeToken(s.within(serviceLimit), "revoked"))
		s.syncCopy()
		s.destroy()
		s.bucket.Set(s.url+"/"+pointsIn(s.bucket, s.url)[0].String(), []byte("damaged"))

		site := s.restore(s.bucket, offsite.Choice{URL: s.url, Before: point.Ended + 1})
		s.recorded.require(site, recordedTable, point)
		tokens, err := site.registry.Tokens(site.within(serviceLimit))
		s.must(err)
		testkit.Equal(t, "the tokens", len(tokens), 0)
		testkit.Equal(t, "the warnings", s.diary.count("no token is restored"), 1)
	})
}
