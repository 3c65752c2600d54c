/** Cluster status, health codes and the checks behind operator commands. */
package dev.weir.core.admin;
