package wire

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
)

// ChangeInstances asks the leading master to change the cluster's Instances, and returns them.
const ChangeInstances = rpc.Method[InstancesChange, Instances]("change-instances")

// maxInstances keeps small a record that every gateway holds, and searches for every call.
const maxInstances = 256

var (
	boundInstance = regexp.MustCompile(`^tern-[0-9a-f]{16}$`)
	instanceName  = regexp.MustCompile(`^(projects/[-_.:a-zA-Z0-9]{1,128}/instances/)?[-_.a-zA-Z0-9]{1,128}$`)
)

// InstanceOf returns the ID of a cluster's own Bigtable instance.
func InstanceOf(cluster string) string {
	sum := sha256.Sum256([]byte(cluster))
	return fmt.Sprintf("tern-%x", sum[:8])
}

// Instances says under which names a cluster takes Bigtable calls, besides InstanceOf it. A
// Bigtable client sends nothing else by which a cluster could tell that a call is meant for another.
type Instances struct {
	// Any lets in every name but those that have the form of InstanceOf's.
	Any bool `json:"any"`
	// Names are in order. Each is an instance's ID, in whichever project, or projects/P/instances/I.
	Names []string `json:"names"`
}

// Takes reports whether a cluster answers for an instance, given the ID of its own.
func (s Instances) Takes(instance schema.Instance, own string) bool {
	id := string(instance[strings.LastIndexByte(string(instance), '/')+1:])
	return id == own || s.Any && !namesACluster(id) || slices.Contains(s.Names, id) || slices.Contains(s.Names, string(instance))
}

func namesACluster(id string) bool {
	return len(id) == len("tern-")+16 && boundInstance.MatchString(id)
}

// InstancesChange is made whole or not at all.
type InstancesChange struct {
	Add, Remove []string
	Any         *bool // Nil leaves it as it is.
}

// Changed returns what a change makes of s.
func (s Instances) Changed(c InstancesChange) (Instances, error) {
	for _, name := range c.Add {
		if !instanceName.MatchString(name) {
			return s, errs.New(errs.Invalid,
				"bad instance name %.200q: give an ID of up to 128 letters, digits, '_', '-' and '.', or projects/PROJECT/instances/ID", name)
		}
	}
	s.Names = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Names, c.Add))))
	for _, name := range c.Remove {
		i, found := slices.BinarySearch(s.Names, name)
		if !found {
			return s, errs.New(errs.NotFound, "%.200q is not among the names that were added: tern instance list shows them", name)
		}
		s.Names = slices.Delete(s.Names, i, i+1)
	}
	if len(s.Names) > maxInstances {
		return s, errs.New(errs.Invalid, "the cluster would have %d instance names, and the limit is %d", len(s.Names), maxInstances)
	}
	if c.Any != nil {
		s.Any = *c.Any
	}
	return s, nil
}
