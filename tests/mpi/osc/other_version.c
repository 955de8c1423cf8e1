const char ompi_version_string[] = "4.1.99";
