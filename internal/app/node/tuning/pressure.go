package tuning

import (
	"fmt"
	"os"
	"strings"
)

// Pressure tells for how much of the last ten seconds some thread of the machine has waited for a core,
// for a disk and for memory. It is empty where the system does not say.
func Pressure() string {
	var parts []string
	for _, resource := range []string{"cpu", "io", "memory"} {
		text, _ := os.ReadFile("/proc/pressure/" + resource) // Without the file there is no number.
		var percent float64
		if _, err := fmt.Sscanf(string(text), "some avg10=%f", &percent); err == nil {
			parts = append(parts, fmt.Sprintf("%s %.0f%%", resource, percent))
		}
	}
	return strings.Join(parts, ", ")
}
