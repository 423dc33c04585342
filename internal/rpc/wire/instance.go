package wire

import (
	"crypto/sha256"
	"fmt"
	"regexp"
)

var boundInstance = regexp.MustCompile(`^tern-[0-9a-f]{16}$`)

// InstanceOf returns the ID of the Bigtable instance that only the gateways of one cluster answer for.
func InstanceOf(cluster string) string {
	sum := sha256.Sum256([]byte(cluster))
	return fmt.Sprintf("tern-%x", sum[:8])
}

// NamesACluster reports whether an instance's ID has the form of InstanceOf's.
func NamesACluster(instance string) bool {
	return len(instance) == len("tern-")+16 && boundInstance.MatchString(instance)
}
