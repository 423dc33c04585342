package clustertime

import (
	"maps"

	"github.com/terntables/tern/internal/meta/registry"
)

// paceSlack is how far a pace may be from the published one. A poor crystal drifts so far in 100 s.
const paceSlack = second / 100

// inheritPaces takes those of the servers whose machines are no witnesses: the silent ones, and most in a large cluster.
func (j *judge) inheritPaces(published registry.Paces) {
	for id, p := range published {
		if _, known := j.paces[id]; !known {
			j.paces[id] = pace{boot: p.Boot, lead: p.Lead - paceSlack}
		}
	}
}

// changedPaces returns those to publish, or nil if the published ones will do.
func (j *judge) changedPaces(published registry.Paces) registry.Paces {
	paces := registry.Paces{}
	for id := range j.heard {
		if p, known := j.paces[id]; known {
			paces[id] = registry.Pace{Boot: p.boot, Lead: p.lead}
		}
	}
	same := func(a, b registry.Pace) bool { return a.Boot == b.Boot && abs(a.Lead-b.Lead) <= paceSlack }
	if published != nil && maps.EqualFunc(paces, published, same) {
		return nil
	}
	return paces
}
